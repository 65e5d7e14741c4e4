# Review of the count tree and pool proofs

The false bound of 0.1.0 was found by reading, after thousands of random tests had passed. So a model that had written
none of the code read the two new proof rules, and ran its suspicions. No person has reviewed them.

**Result:** no way was found to commit or to accept a false bound. Three other defects were reproduced. This entry
describes the code up to "Scale the pool tree's slots and cut rounds with the size of the tree" (8d6f891).

## What was read

- The arguments in docs/count-tree.md, docs/pool.md, docs/proofs.md and docs/pricing.md.
- Solver: the packages `count` and `tree`; the integer parts of `pool`, with the pricing kernel that enumerates a pool;
  `RootTreeTasks`, `RepairTasks` and `PoolTreeTasks`.
- Verifier: the count and pool checkers, the knapsack search, `ProofShards`, `ProofChecker`, `SubtreeSet` and `LedgerAudit`.

Not read: `DualSimplex` and the interior-point solver, which only propose duals; the engine's merge; `RoundCoverage`.

## Defects

| Defect | Reproduction | Effect |
|---|---|---|
| A task never returned a "small" pool subtree, whatever its budget. Where the LP equals the target, every subtree counts as small. | 264 distinct VMs, of which 4 fill a host of 1,000,000 exactly. With default options and 3 workers, rounds took 3 s until one waited 51 s for the deadline. | The run stalls. Its bound stays true. |
| The solver limited only the patterns that a node admits, but the verifier enumerates the definition's whole pool, up to 2^22 patterns. | 400 such VMs, below a hand-made path of 256 Together steps: 5,525,626 patterns. Not seen in a whole run. | `verify --full` rejects a true bound. |
| A count tree's row id overflows for a conflict group id near 2^31. | A hand-built `Instance` with the group `Integer.MAX_VALUE`. | The task fails. |

"Limit a pool task's overrun, and its pools to what a checker holds" (69b779a) fixes the two pool defects.

## Suspicions that did not hold

| Suspicion | Why not |
|---|---|
| Floating point closes a count node | Only `ExactBound`, an empty range and the forced pattern do. NaN and infinite duals round to multipliers of 0. |
| Overflow in `ExactBound` | One checked sum bounds all unchecked ones, and the slack is checked. An overflow throws. |
| Shifted quantities | They relax rows only. A counterexample and the forced pattern use the exact demands. |
| Compaction drops a usable column | It drops upper bounds of 0 only, and a branching on a dropped column empties child 0. |
| A resumed path or a reused searcher fixes other columns than the first search did | Every fixing keeps all counterexamples, and each search starts from the root's bounds. |
| `NodeLp.updatePrices` gives a row an upper bound that the checker lacks | It needs a price change, which only `CountRepair` makes. Its result is a proposal. |
| A count certificate goes through `PriceRepair` | A refuted one is dropped, and `RepairTasks` concludes before a new proposal replaces the proof. |
| A core is taken for a complete pool | A node closes only with an argument, which needs a finished enumeration and the gap test. The definition in the hints is enumerated again. |
| Enumeration prunes below a pattern that is already above the threshold | Both searches clamp the missing dual value at 0, which is valid for positive prices. |
| Fixing outlives its target | A certificate names its own bound, and the pool is unused once the incumbent differs. |
| Cuts on composites, or markers of equal VMs | Cuts are over root types. Only a type with one copy has a marker, and other steps remove nothing. |
| A producer omits a shard or a node | The paths must cover the root exactly, and a stream must end with no open node. |

## Random tests

- `CountTreeThresholdTest` puts the threshold at the best dual value and one unit below it, with up to 120 types, subtrees
  in random order, sibling ranges and reused searchers. 3,000 seeds passed; the suite runs 100.
- `PoolTreeSearchTest` was run once with another generator (zero demands, many copies, overlapping groups, 1 to 3
  dimensions, capacities up to 2^63) and with the verifier on each pool certificate. On 43,088 instances with 12,856 pool
  certificates, brute force contradicted none. The verifier refused 5 for the bound 1, which came from the test's target
  of 0 hosts. A run cannot have that target.
