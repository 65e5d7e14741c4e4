# Mutating the conditions that a bound rests on

**Problem.** Every test passed without `enumeration.isComplete() &&` in `EnumeratedPool`, which allows a false optimum, and
without the annealing loop of `BlockSearch`. Two such conditions suggested more. No mutant revealed a fault in the product.

**Method.** PIT 1.20.4 with its JUnit 5 plugin, from the command line, on the classes of 0.2.0: `REMOVE_CONDITIONALS` and
`CONDITIONALS_BOUNDARY`, and `VOID_METHOD_CALLS` for the verifier and the engine, whose checks are calls. Each group ran against its
module's unit tests and the in-process exactness tests nearest to it, not the whole suite, so "survived" overstates a little. A
timeout counts as killed. About 15 core-hours, which is why PIT is not part of the build.

| Group | Mutants | Survived before | After the first new tests |
|---|---|---|---|
| Verifier, `certificate` | 779 | 137 | 111 |
| Verifier, `ledger` and `MoveBoundCheck` | 381 | 122 | 63 |
| Engine: `merge`, `tree`, frontier and searchers | 421 | 32 | 27 |
| Pricing tree, pool enumerator, `node` | 430 | 127 | 104 |
| Pool: enumeration, prices, decisions, solver | 197 | 87 | 79 |
| Packing tree | 200 | 109 | 103 |
| Count tree | 392 | 138 | 136 |
| `MoveBound`, `BlockSearch` | 45 | 23 | 18 |

The totals say little, since most conditions in these classes choose speed. So the survivors were read and sorted by
their effect. That sorting is model-labelled, and only the first table below was confirmed by running.

## Survivors that mattered, now killed

A star marks those whose tests came after the last column above. They were confirmed by editing the source, or by a small PIT run.

| Class | Mutant | Test |
|---|---|---|
| `EnumeratedPool` | An interrupted enumeration counts as complete | `EnumeratedPoolTest` |
| `PairDecision`, `PatternPool` | A decision admits other patterns | `EnumeratedPoolTest` |
| `PoolEnumerator`, `PatternStack` | The budget is ignored; off by one at the threshold, the size limit or the end of a sibling range; a pruned node is entered | `PricingSubtreeTest`, `EnumeratedPoolTest` |
| `PricingTree` | The end of a sibling range also limits deeper levels, which drops patterns; the path to the range is not checked | `PricingSubtreeTest` |
| `CompletionTable` | A saturated entry prunes | `PricingSubtreeTest` |
| `LagrangianBound`, `PriceVector` | Negative or huge multipliers, or a bound of 1, are accepted | `PricingSubtreeTest` |
| `Branching` | The wrong child is empty; a dropped column empties both* | `CountSubtreeTest` |
| `CountSearch` | `branchOnColumn` closes a node whose LP has failed with every column fixed, although they form a counterexample* | `CountRefutationTest` |
| `PackingTreeSearch` | A pool for another target closes nodes; the second of two siblings is lost | `PoolTreeSearchTest` |
| `VolumeBound` | Any dimension, or none | `VolumeBoundTest` |
| `BlockSearch` | The annealing loop never runs, or ignores the bound | `BlockSearchTest` |
| `RoundMerger` | No check of the task id, the cover or a new incumbent; none of round 0's solution and bound* | `InvalidResultTest` |
| `Cover` | Subtrees may follow a complete cover | `CoverTest` |
| `PackingRules` | A claim above its certificate; a volume bound at an exact fit; a negative dimension | `CertificateBoundaryTest` |
| `PriceArguments` | A sum that equals the capacity is missed; too many sums; unknown types | `CertificateBoundaryTest` |
| `Knapsack`, `TypeTable` | A conflict with an unpriced type lands on position 0; unknown dimensions or types | `CertificateBoundaryTest` |
| `ProofChecker` | Pool certificates are not proved at all | `CertificateBoundaryTest` |
| `ProofShards` | Only the first shard of a large pricing tree is checked* | `ProofShardsTest` |
| `LedgerAudit` | A weak bound prunes the root; a child's bound is the initial one; a false host count; a root lacks a child; the first subtree's bound stands for all* | `ForgedLedgerTest`, `CertificateBoundaryTest` |
| `RoundCoverage` | The round that proves a tree need not cover it* | `ForgedLedgerTest` |
| `BoundTrees` | A refuted or unfinished tree prunes; every other check of a lifetime | `BoundTreesTest` |
| `ManifestChain` | A subtree is closed below the incumbent; nearly every other check | `ManifestChainTest` |
| `NodeBounds`, `SubtreeSet`, `SubtreeCursor` | One sibling's bound stands for both; another branching covers a node; malformed lists | `SubtreeRecordsTest` |
| `MoveBoundCheck` | Only reached through other processes, where PIT cannot see it* | `MoveBoundTest` |

Two patterns explain most of these. The verifier was tested with forgeries of whole runs, which the first of several redundant checks
rejects. The trees were tested from their roots, whereas the engine hands them ranges that it split itself.

## Survivors that remain

| Kind | Where |
|---|---|
| Equivalent | `<` against `<=` where both sides then agree (a zero profit or multiplier, an equal bound); shortcuts for empty cuts and conflicts; caches in `FilterCosts`, `PoolChecker`, `LedgerAudit` and `PackingTask`; buffer growth |
| A weaker bound or less pruning, so only slower | `LinearTests`, `ChildFilter`, `SuffixTable`, `ChildIndex`, `NodeTable`, `CompletionTable`, column fixing in `ExactBound` and `CountNode`, group rows, decisions without a marker |
| A choice among valid searches | `SizeClasses`, `BranchingRule`, `NodeSolver`, warm starts in `TreeNode`, cuts and enumeration timing in `PoolSolver`, `splitRoot`, `SliceScheduler`, blocked nodes, block selection in `BlockSearch` |
| The mutant throws, or the engine or verifier rejects its output | A null argument in `PoolSolver`, negative indexes, the first index of a closed range in `PricingTree`, `Incumbent` and `RootTypes` |
| No bound rests on it | Error texts, counts in reports, `RootPrices`, the depth of the published root certificate, blob sizes, interruption, the verifier's memory limit |

`PoolTreeSearchTest` also passes if the pool never branches, because pricing then closes the node. That costs speed only.

## What misled

- PIT cannot redefine a record with an annotated component, and reports `RUN_ERROR` as killed. That hid the `EnumeratedPool` mutant
  itself, on JDK 17 and 25. `--mutationUnitSize 1` avoids it.
- A pool that a static fixture builds once is attributed to one test, so the construction of the verifier's `PatternPool` seemed untested.
  Editing the source showed that `PoolCheckerTest` fails. Likewise, `ExactnessTest` kills the one survivor in `RoundCovers`.
- For an operand of `||` other than the last, PIT's "replaced with false" makes the whole condition true. Several survivors
  that read as "prunes everything" prune nothing.

## The code since 0.2.0

**Method.** The conditions were listed by reading ce56af44, and each mutant was written by hand: one edit of one source file, compiled
alone and put first on the class path of the nearest tests. That also covers what PIT's operators do not, such as `min` for `max`, a
loop that ends early, or the wrong host count as an argument. It took under one core-hour. A test elsewhere in the suite may kill
some of the survivors; two are known.

| Group | Mutants | Survived before | After |
|---|---|---|---|
| Verifier: move certificates and the counting bound | 47 | 8 | 2 |
| Rounded demands | 9 | 2 | 0 |
| Verifier: ledger and output | 18 | 10 | 0 |
| Checks before a result, and its claims | 39 | 20 | 1 |
| Solver: move certificates | 21 | 5 | 3 |
| Count trees in the frontier | 11 | 3 | 1 |
| Closing the root in round 1 | 9 | 7 | 1 |
| Pool tree | 21 | 4 | 1 |

Brute force covered the trees and the move certificates well. The checks around them were not covered, for a reason that is by now familiar: a forged run
meets several checks, and its test passed as long as one of them fired. A false bound, for example, failed the proof check, so nothing
tested the comparison with the plan that guards a result whose proof is owed. And no test ran a proof check that ends without a verdict.

| Class | Survivor that mattered | Test |
|---|---|---|
| `PackingTask` | A refuted or unfinished tree closes the root in round 1 | `RootClosingTest` |
| `RoundMerger` | That certificate is malformed, below the incumbent or above it | `FalseRootClosingTest` |
| `CountTree` | Only the first of two siblings is searched | `CountRefutationTest` |
| `EnumeratedPool` | A pool that was cut to its size limit keeps the gap of its definition | `EnumeratedPoolTest` |
| `RootNodes` | The hinted definition is trusted; the cached node of another record is used | `RootNodesTest` |
| `ExactPricing` | Parts of a leaf are joined with the greatest prices, or with two stay prices | `PartialLeafTest` |
| `MoveCertificateCheck` | Only the first 16 claims of a leaf are listed; a listed host is preferred to a better new one; one host too few; an overflow | `MoveCertificateCheckTest` |
| `MoveBoundCheck`, `ArithmeticBound`, `ExactDemands` | A certificate of rounded demands is used; a group is counted too large; an item of several VMs is lowered by one unit only | `MoveProofTest`, `MoveBoundTest`, `ResultClaimTest`, `ExactDemandsTest` |
| `BoundCheck`, `ProofJobs` | `passed` after a failed, stopped or empty job, for a subtree that another build closed, or with a malformed move certificate | `BoundCheckTest`, `MoveProofTest` |
| `AuditedRun`, `ProofChecker` | A child's certificate stands for the root; closed subtrees, or those of round 1, need no proof; a closed bound is one too high | `BoundCheckTest`, `ForgedLedgerTest` |
| `LedgerAudit`, `AuditedOutput`, `PlanAudit` | Each of several redundant comparisons of a bound with a placement or with `result.json` | `ResultCheckTest`, `ResultClaimTest`, `MoveProofTest` |
| `ResultFiles`, `CheckedBound`, `PlanCheck` | An owed verdict, or one for a lower bound, is reused; a plan does not refute an owed bound; either check of the plans is missing; the stop is `optimal` before the moves are final | `ResultCheckTest`, `ResultClaimTest`, `MoveProofTest` |
| `RunResult`, `FleetMoveBound` | Spare hosts do not count in the answer; a row of a cluster's table is skipped | `ResultClaimTest`, `FleetMoveBoundTest` |

Of the nine that remain, five are equivalent on every input that the reader or the solver produces, and three give a weaker bound or
a wasted tree. The last is the merge's refusal of a root that a heuristic closes after round 1, which no task attempts.

Twenty more mutants followed for the bound from the pool's cuts (5a2b9758), and for count trees that keep their ancestors and their
shards (a5c9ea90). Five survived. `CutProofTest` kills an interrupted enumeration that counts as a proof, and a threshold that is one unit too
high. `CountSubtreeTest` kills three ways to continue from a node that is not on the new path.

`verify` derives the host failures and `next-hosts.csv` with the code that wrote them. `HostsAfterPlanTest` now derives both from its own
rows by brute force, and killed ten of ten mutants. It found no fault in the code. Its first failure showed that the manual omitted that
every host reserves the largest demand of one host's agents in a restart too.

One mutant misled: replacing `if (findCounterexample())` by `if (false)` is killed, but only because it also drops the call's side effect.
