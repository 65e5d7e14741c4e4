# Review of the count tree and pool proofs

The false bound of 0.1.0 was found by reading, after thousands of random tests had passed. So a model that had written
none of the code read the two new proof rules, and ran its suspicions. No person has reviewed them.

**Result:** no way was found to commit or to accept a false bound. Three other defects were reproduced. This entry
describes the code up to "Scale the pool tree's slots and cut rounds with the size of the tree" (8d6f891).

## What was read

- The arguments in docs/design/count-tree.md, docs/design/pool.md, docs/design/proofs.md and docs/design/pricing.md.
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

# Second review: the bound on moves, rounded demands and the reductions of 0.3.0

This too is the review of a model that had written none of the code. No person has reviewed it. It covers the changes from
0.2.0 (a50717f) to "Check the storage of stopped VMs during the moves" (ff4d78b).

**Result:** no false certificate and no false proof rule. Six faults were found around the proofs, where the input is reduced or
a claim is worded. Three of them gave an unsafe plan with exit status 0. The checkers had passed each, because they start from
the reduced instance or shared its rule.

## What the second review read

| Subject | Code |
|---|---|
| Moves | docs/design/move-bound.md and its schema; `MoveCertificateCheck`, `MoveBoundCheck`, `HostProofs`, `CountProof`, `CountNode`, `CountRows` (de612f6); `ExactPricing`, `BranchAndPrice`, `Certificates`, `CountKnapsacks` (2656d7a, 4fbba36); `FleetMoveBound` |
| Rounding | `ExactDemands`, `ArithmeticBound`, `AuditedRun`, `ProofChecker`, `BoundCheck`, `ResultWriter`, `RunSummary` (5446ded) |
| Reductions | `UnplannedRows`, `ClusterBuilder`, `HostCapacities`, `HostInventory`, `ItemMerger`, `UnplannedAction` (e23bb22), with `MigrationReplay` and `UnplannedAudit` |
| Packing | The diffs of `pool`, `pricing` and `tree`: a05a119, a86b4cb, 850afb9, 2d8d388, c1b65c8 |

Not read: the floating-point column generation and simplex code, on which no proof depends, and the recognition of columns and rows.

## Faults of the second review

The first five were reproduced with `solve`. The last follows from the code, and has a unit test.

| Fault | Counterexample | Fix |
|---|---|---|
| Unsafe: an excluded VM with the name and host of an included one was dropped as its sample | Two VMs `web` on h1, with other `ID` and `project`, and `--exclude project=theirs`. The plan powered h1 off | Id and owner columns tell them apart, unless a filter is on a time column |
| Unsafe: a stopped VM's storage was compared with the final placement only | h1 has 100 of disk, a stopped VM of 50 and a running one of 40. A swap brings another 40 first, and the action was `stay` | The peak of the replay counts, in the plan and in both checkers (d53be97, ff4d78b) |
| Unsafe: an excluded row that became `immovable` lost its affinity group | Excluded rows of 12 on a host of 10, one in a group with an included VM. The plan moved that VM away | The cluster is refused (d53be97) |
| A bound lacked its size caveat if the only larger host was closed for its excluded rows | Hosts of 40 and 10, and excluded rows of 12 on the first. One move was "proven minimal", although none is needed | That host keeps its capacities, so the caveat appears (d53be97) |
| Rounding refused an item that fits exactly | Three VMs of 3.33... (27 decimals) in one group, on a host of 10 | Such an item is rounded down to one full host (d53be97) |
| `status` and `list` showed the incumbent's hosts, and so `optimal`, under `--max-moves` before any plan existed | A closed run without a migration phase | The hosts are absent until a plan is selected (4129fb2) |

Rounding down keeps both directions. The item equals the capacity, so it shares a host only with exact demands of 0. A bound needs
only d > r - 1 for an exact demand d and its integer r, which a lower r still meets.

## Limits that remain

- A namesake is still dropped if no column that is recognized as an id or an owner tells it apart.
- The groups of an `immovable` row on a host in maintenance are not read. The row has the action `relocate` and a warning.
- A stopped VM that must move and has no `to_host` gives a warning, with exit status 0.
- A host that excluded rows fill beside the largest agents, but not beside its own, is closed without the size caveat.
- `status` and `list` show no size caveat, and a run that 0.2.0 submitted has no record of its limit on moves there.

## Suspicions of the second review that did not hold

| Suspicion | Why not |
|---|---|
| A claim's shortcut uses a new host's value that is never proved | That claim is listed whenever it is not trivial, even if no new host is used |
| An item that is fixed to two hosts, or to an excluded one | The node has no placement |
| A pinned item with group members on other hosts | k(i, h) counts them where they run, and p(i, h) is 0 there |
| Equal items with different prices meet a symmetry rule | A count tree has none, and each item is its own type |
| Raising a threshold in the middle of a tree, with prices clamped at T + 1 | A pattern above the new threshold was above the old one, so no step removed it |
| Joining the parts of a leaf with the least prices | A value holds for lower prices |
| The capacity is rounded down, and agents have decimals | The lowered demands are integers that add up to at most the exact capacity. Agents are subtracted before rounding |
| Clamping lowered demands at 0 merges types | The verifier derives the types from the lowered instance, so a certificate is then proved for it or rejected |
| An earlier `passed` for the lower, arithmetic bound is reused for the ledger's | It is reused only for an equal bound |
| A fleet spends one cluster's gap in another | `FleetMoveBound` minimizes over every such way, and takes 0 beyond the last row |
| Pool filters are stored times 64 | The factor is common to prices and penalties, and the verifier checks the stored values |
| A planned split is stale, or the pool root's prices are inexact | Both children of a split stay open, and completeness is decided in integers for any prices |

## Brute force of the second review

163 random inputs of 8 to 10 VMs went through `solve`, with groups, pins, new and stopped VMs, overloaded hosts, spare hosts, and
hosts that are off or in maintenance. 41 had rounded demands. A separate enumeration of all placements, in exact fractions, gave
the fewest moves for each host count. One input had no placement and was refused. The other 162 passed `verify --full` and
`check_run.py`, and no bound on hosts or moves, in any row of `trade_offs`, exceeded the optimum. In 36 a certificate exceeded the counting
bound. The delivered plan's bound equalled the fewest moved VMs in all 121 inputs without rounding, and in 33 of the others. Fleets
and unequal hosts were read, but were not among these inputs.

# Third review: the opening's proof, follow-ups, unfinished count trees and the planner's claims

This is again the review of a model that had written none of the code. No person has reviewed it.

**Result:** no false bound, no unsafe plan, and no digest that depends on a fault. Two fields of `result.json` claimed too much.

## What the third review read

| Subject | Commits and code |
|---|---|
| The opening closes the root | cf90a38a: `PackingTask.closeRoot`, `RoundMerger`, `AuditedRun`, `ProofTasks` |
| Follow-ups | 656d9b0c, 04283f23, 4c306ac3, b1be5195: `RoundLoop`, `RefinementRounds`, `SearchTaskFunction`, `RoundClock`, `SlotLimit` |
| Count trees in the frontier | 6f283848, d5037c9b: `CountProver`, `CountRepair`, `CountTree`, `CountSearch`, `RootTreeTasks`, `ProofUpdate` |
| Pool trees and the width of rounds | The diffs of 388ad968, 8c16f23f, 431a4395, eec64c1f, ed07dac1, 3e524054, and of 28976fef outside `simplex` |
| Choice of a plan, and its claims | 62e5d7e0, 420e5822, 3e41f96e: `PlanGoal`, `SitePlans`, `TradeOffTable`, `TaskSelector`, `RestartSearch`, `FleetFiles`, `SiteReport`, `TreeForecast` |
| Fractions | 5f64da7f: `ExactDemands.fitFractions` |

Not read: the simplex code, the annealing and the column generation for moves, which only propose; the report's templates.

## Faults of the third review

Both were reproduced with `solve`.

| Fault | Counterexample | Fix |
|---|---|---|
| `absorbed_failures` ignored stopped VMs, and took every spare host for empty | Disks of 100, two VMs of 50 that cannot share a host, and a spare with a stopped VM of 90: "2 of 2" | Spares are searched like other hosts, and stopped VMs keep their storage (6c3f898f) |
| `migration_phase` was `complete` although every round had been shortened, because a small gap ends the phase | `services-spread.steady` with `--deadline 5s` on a busy machine: a bound of 5 moves instead of 10, and no warning | It is `incomplete` (bc4c8a17) |

## Limits that the third review left

- A phase that ends on shortened rounds with a small gap is final, so `resume` does not improve it.
- A count prover also proposes a tree that it gave up at its depth limit of 400. The frontier's search has no such limit, so only
  the limit on its rounds bounds its memory. No run showed that.
- `fitFractions` argues for the usable capacity only. The load limit and a larger host could be exceeded by the rounding errors, but
  only if that capacity lies within those errors below a multiple of the fraction.
- `--fewest-moves` without `--max-hosts` still searches for the fewest hosts to the end, although the plan does not need them.

## Suspicions of the third review that did not hold

| Suspicion | Why not |
|---|---|
| An opening closes the root on prices that its heuristic has not finished | It searches the certificate's tree anew, and a refuted or split tree emits nothing |
| A later build cannot verify such a run, since it cannot replay the task | The certificate is also a stored bound of the root, which any build proves. A run confirmed that |
| A plan for an earlier incumbent survives a better one | A manifest inherits the refinement only with an equal incumbent |
| The clock decides whether follow-ups run | Only in a round that is marked `shortened_for_deadline`. At 1,000 VMs that was so at a deadline of 20 s, and not at 60 s |
| A false count certificate now reaches the frontier, where no earlier search protects it | A resumed path closes only by `ExactBound` or an empty range, and one refutation ends the tree before its empty frontier could prove it |
| A site's total bound on moves ignores the hosts that a price keeps on | They are part of each cluster's gap, which `FleetMoveBound` spends |
| `fitFractions` weakens a bound's argument | It only lowers integers, so d > r - 1 still holds |

## Runs of the third review

- 190 random inputs of 1 to 3 clusters with 5 to 7 VMs each had pins, groups, headroom, spares, `--power-off-price`, `--fewest-moves`,
  `--max-hosts` and `--max-moves`. A separate enumeration contradicted no bound, answer, exit status or, without spares, count of absorbed
  failures. Wherever the limits could be met they were, by the best of all placements, except that two plans had one more
  row for a temporary host. All passed `verify --full` and `check_run.py`.
- One night of 1,000 VMs, with and without a price, had the same digest and moves with duplicate attempts, with a schedule that kills
  workers, and after SIGINT or SIGKILL and a resume.
- Five nights of 1,000 VMs ran with tasks of about 12 ms, so that provers failed and count trees went through the frontier, many without
  proving their bound. Four ended with a proven tree, and `verify --full` accepted each. No proof at 10,000 VMs was verified.

# Fourth review: code without a second reader, and the solver changes after ce56af44

This too is the review of a model that had written none of the code. No person has reviewed it.

**Result:** no false bound and no overflow. One reduction of the input was unsafe. The mutants of the same code are in
[Mutation tests](mutation-tests.md).

## What the fourth review read

| Subject | Commits and code |
|---|---|
| Code that only proposes | The package `simplex`; the annealing, the column generation and the order of moves |
| Command line | All of `app/cli`, and the checks before a result is written |
| Count trees | a5c9ea90: `CountSearch`, the load propagation, and shards that are the ledger's closed subtrees |
| Pool trees | `CutProof`, f5dab6cf |
| The rest | The diff of every commit from ce56af44 to 9e89b388, except for the journal |

## Faults of the fourth review

| Fault | Effect | Fix |
|---|---|---|
| Unsafe: any filter dropped a running VM that had the name of its host | The plan ignored that VM's demand | 0c5ec459 |
| `next-hosts.csv` lacked a column that `--hosts-column schedulable=HEADER` selected | The same options refused the file on the next night | 22b0ac63 |
| An empty `ROUNDPACK_HOME` selected the working directory | Credentials were created there | df0b361f |
| An unchecked error of a trial counted as its timeout | The error was hidden | e76748b9 |
| `CutProof` enumerated the whole tree again for each range of subtrees | Wasted work | f5dab6cf |
| `RatioTest` ordered ratios by their raw bits, and Java does not specify the sign of a NaN | After a numerical failure, two processor architectures could search different trees. No run showed that | 007bfba5 |

`HostsAfterPlanTest` (3550ef4c) now compares the counts of absorbed host failures and `next-hosts.csv` with a separate enumeration.
It found no fault.

## Limits that the fourth review left

- `CutProof`'s searcher does not charge its enumeration, so the estimate of that proof's check is near 0.
- `HeadroomBalancer` compares a `DoubleStream.sum()` with a threshold, and the last bit of that sum may depend on the JDK.
- `cluster start --port 65535 --masters 3` ends with an internal error instead of a usage error.

## Suspicions of the fourth review that did not hold

| Suspicion | Why not |
|---|---|
| The load propagation is a proof rule that the checker lacks | Each step is the Lagrangian rule with other multipliers, which the stream lists and the checker applies (848da3b6) |
| The propagation uses a row's bound that only the solver has | It excludes a row only where a branching has set that bound to 0 |
| A searcher that returns to a shared ancestor keeps a fixing of the previous subtree | It restores the bounds of that ancestor in each of its states |
| Shards from the ledger's subtrees omit a part of the tree | The checker still requires that their paths cover the root exactly |
| `CutProof` takes a truncated enumeration for an empty one | It requires a complete enumeration at the unchanged threshold, and the verifier searches the tree itself |
| The solver depends on the order of `Set.of` or on a function of `Math` that is not exactly specified | A search of its sources found no such use |

# Fifth review: box prices, the bound within a limit and the waste bound

This too is the review of a model that had written none of the code, except the bound for several clusters below. No person has reviewed it.

**Result:** no false bound and no unsafe plan. The totals of several clusters had no bound within `--max-moves`, and the sum of the clusters' bounds was useless: 394 against a plan on 417 hosts.
Dynamic programming over the rows of their tables proves 416 (`FleetLimitBound`). With costs the rows are too sparse for that, so the total is only the sum.

## Suspicions that did not hold

| Suspicion | Why not |
|---|---|
| A VM without any demand fits a host any number of times | Every box has a positive size, so such a VM has the box value 0 and no positive price |
| An item is worth more on a host than its box value, without being an own item | Only a VM on the host or a restriction on it changes the dual value, and both make the item its own |
| A host with a cost of 0 divides by zero, or is missing from the required hosts | It has the cost 1 inside the solver, and is `keep_on` |
| The bisection for the bound within a limit needs a monotone bound | Each step that raises the lower end has proved it for all lower objectives |
| A bound for the cost is read as one for hosts | It is divided by the highest cost. The total of several clusters ignores the rows that have a cost |
| The waste bound trusts its discounts or `leading_count` | It stores an ordinary count tree, and the verifier has no new rule |
| The checks that run side by side share state | The plan's caches are memoized suppliers and one concurrent map, and every step is awaited |

## Random tests

| Test | Cases | Contradictions |
|---|---|---|
| `solve` on a cluster and `verify --full`, against a CP-SAT model of all three bounds. Up to 26 VMs on 9 hosts, with host types, costs, `keep_on`, `--min-hosts`, pins, groups, labels, samples, headroom, rounded demands and both failure rules | 1,694 | 0 |
| The same on three clusters with one limit | 145 | 0 |
| `ForgedBoxPricesTest`: random boxes and branchings, with every number at the last value that the verifier accepts | 44,000 certificates; the suite has 320 | 0 |
| The waste bound alone on planted fleets of up to 150 hosts, with `verify --full` | 200 | 0 |

One contradiction was the test's own. It counted a placement by host types, and so let a used host stand in for an empty `keep_on` host of the same type.

The search is not exact on such small fleets. In 15 of the 1,694 runs, the model found a better placement within the limit, and 12 of those had costs. The model ignores the order of the moves, so some of them may need more rows.

## The limit at 3% of the VMs

24 fresh nights of 200 to 10,000 VMs, generated for 85% to 90% load, with one to four host types, rules and costs, had one run each on 4 workers. 20 ended within 0.3% or one host of their bound. The others were
0.40%, 0.64% and 1.23% above it with costs, where only boxes prove a bound, and 0.62% with rules at 10,000 VMs. Two nights of 30,000 VMs ended 0.24% and 1.81% above it.

# Review of apply, the recorded trees, the early check and the outlier prover

A model that had written none of this code reviewed it. It then wrote the fixes below, which nobody else has read. No person has reviewed any of it.

**Result:** no false bound and no unsafe plan. `apply` had three faults, each of which now has a test.

| Fault | Fix |
|---|---|
| After a restart with a refused inventory, `apply` enabled the hosts of its journal, perhaps on another platform | It enables none until an inventory has matched the plan, and lists them as problems |
| New VMs with similar names, one on each host, were refused as agents, which stopped the cluster | An inventory skips that check. Other guesses of the reader, such as a VM named like a total, can still refuse one |
| At the estimated speeds, 11 of 22 plans did not fit their window | [Keeping the steps](apply.md#keeping-the-steps). Its first version failed 2 of 27 random plans: the simulation ignored that a move starts only if its own estimate fits |

## The replaced tests of apply

`SeededNight` and its platform are again exactly as before they accepted split groups. The three known-issue tests have weaker successors, which match the duties that the manual gives a driver:

| The earlier test expected | `PlatformFaultTest` requires |
|---|---|
| A whole group after a hidden move that outlasts `apply` | That only if the platform lists the move, or after a second `apply`. No program can do more |
| A whole group if a move and its return hang at every attempt | That only if their first attempts hang. Otherwise the group keeps its room, and is reported |
| No second power-off, however long the first is hidden | None within five minutes. Never repeating it would pass the earlier test, but leave a host on whose request was lost |

## Suspicions that did not hold

| Suspicion | Why not |
|---|---|
| A recorded tree brings its own prices, threshold or bounds of rows | It has only the order, the rows, multipliers and branchings. The order must hold every priced item, and a listed row has no bound until a branching gives it one |
| The record of one host proves the claim of another | It is replayed against the claim's own dual values |
| A huge or cut record hangs the check or passes | Each code is read once, the stack is on the heap, an interrupt is seen at each step, and no node may stay open |
| The early check's verdict is taken for another bound | It counts only for equal certificates under the same rules object, with no closed subtree and no claim on moves. Rounded demands have other rules. A cancelled or failed task stays open |
| The outlier prover is trusted | It adds no rule. At the root it makes an ordinary proposal, and at a node the tree is searched anew from the certificate |
| A repair or a power-off counts on a state that `isObservation` has let through | `MoveCheck` and `RestartCheck` test the spread groups and the restarts themselves |

## Random tests

| Test | Cases | Contradictions |
|---|---|---|
| `ForgedRecordedTreeTest`: random, cut and swapped records against brute force | 500,000; the suite has 5,000 | 0 |
| `solve` and `verify --full` on small fleets against CP-SAT | 106 | 0 |
| `WindowFitTest`, with four windows for each plan | 72 plans; the suite has 3 | 0 |
| 120 to 300 VMs with outliers, zero demands, groups and capacities up to 2^53 + 1. The outlier prover ran in 7, which passed `verify --full`. None reached strong branching | 60 | 0 |
| Tight fleets with `verify --full` and `check_run.py`. The three plans that move a VM twice were also applied | 20 | 0 |
| `SeededNight`, seeds 81000 to 81199: 161 ended as `all` and 39 as `part` | 200 | 0 |
| Nights through the command driver with a window, failures, arrivals, `kill -9` and Ctrl-C | 8 | 0 |
| 3,000 to 28,000 VMs with every rule, limits, short deadlines and a resume, with `verify --full` and `check_run.py` | 24 runs | 0 |

## Large pools

These single runs had 3 workers, on a machine with two to four times as many busy threads as cores. The pools have 22,000 VMs, about six per host, with labels, pins and groups.

With `--tolerate-failures 1`, one delivered 3,357 hosts after 90 s, where the search without a bonus for staying delivers the optimum of 2,282. No host was empty, so the repaired current placement put the standby on an added host.
Its shard did not remove that host, and until then all existing hosts count. Such a region now starts from first fit and has no bonus, and reaches 2,283 in its first round. Why that shard stalls was not studied.

One weakness remains. If the rounds of moves are shortened, such a pool may be delivered with nearly every VM moving, and a warning: 21,831 moves beside 5,125 for one more host. Whole rounds gave 5,092 on the fewer hosts,
without the tolerated failure. With a fifth of the hosts overloaded and 60 s, it was 21,713 beside 4,097 for two more hosts.
