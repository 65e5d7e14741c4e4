# A count tree that is a function of its certificate

## Problem

`cloud-groups` of generator seed 4 at 10,000 VMs closed through a count tree in the frontier, but `verify --full` had not ended after
53 core-minutes. On 8 workers the same night took 480 worker-seconds, 23 of them in that tree, and `solve` gave up its own check after 30 s.

Work is in seconds of work units on one thread. We tuned on the 10,000-VM nights named here, of seeds 4 and 31. Wall times are from a busy machine.

| Search of that one certificate | Nodes | Work |
|---|---|---|
| One depth-first search | 5,941 | 2.2 s |
| The run: 250 tasks, each with new pseudo-costs | 5,573 | 23 s |
| The replay's serial breadth-first split, before any shard started | 6,355 paths | 73 s of wall time |
| Two of those paths, which we stopped | 2,838 and 330, still open at depths 66 and 92 | 2 s each |

So there were three different trees, and the replay's was by far the largest. A branching depended on every node that the searcher had seen before.
One bad mean led to chains that removed one VM at a time, and each of their nodes added a row to the LP. The split also solved all ancestors again for each node.

## Making the replay repeat the search

| Option | Why not, or why |
|---|---|
| Replay each task from its stored input | Exact, but the ledger needs each task's closed subtrees, and any other build needs a second way. Not built |
| Store every branching | Works with any build, but the ledger grows with the work. Not built |
| Freeze the prover's pseudo-costs in the certificate | A new field, and an unfinished pass knows only a part of the tree. Not built |
| A node learns only from its ancestors (kept) | No new record. The same nodes under every division. Repair passes took 0.94 s against 0.69 s, and 0.51 s after tuning |

The tasks had already divided the tree by its work, so the replay's paths are now the ledger's closed subtrees, in depth-first order. A
split by the producer cannot see sizes: nearly all of a tree lies along one chain of "none of this class". The next path in that order starts from the
frames of the last, which also removes most of a task's start-up.

The old run now verifies in 15 s and 45 core-seconds, with paths that this build did not choose.

## Why the trees were large

A listing of the large subtrees showed an LP value of 2.5 hosts at the root, and all 9,381 columns alive at depth 25. The LP mixed fractions of
VMs that each fill one resource, and every subtree branched on the same large VMs again, also after it had forced one that excludes them.

Fifteen repair passes on five nights with a limit of 4 s; the geometric mean counts an unfinished pass three times. All rows have the new ratio test.

| Change, by itself | Successes | Mean work |
|---|---|---|
| None | 9 | 3.27 |
| Pseudo-costs relative to the node's gap / to its square root | 9 / 7 | 1.55 / 2.64 |
| Strong branching also on the best 3 / 8 rows with pseudo-costs | 13 / 14 | 1.45 / 1.25 |
| Both, with the best 3 | 13 | 0.98 |
| A row with the upper bound 0 removes its columns | 10 | 2.30 |
| That, and load propagation after a lower bound rises / at every node | 10 / 12 | 2.84 / 2.43 |
| That, and propagation in strong branching too | 6 | 3.05 |
| A moving mean over 4 gains | 8 | 3.46 |
| A tenth of the score for single columns | 5 | 4.43 |
| A least gain of 0.03% / 3% of the gap, instead of 0.3% | 8 / 10 | 3.66 / 2.55 |

We expected the most from propagation. By itself it gains nothing in a pass, though it halved the nodes of fixed certificates. Beside the better branching it
turned 13 successes into 15. With everything, ancestors only, the gap to the power 0.75, and new rows tried in the order of their total
price over their size to the power 0.75, all 15 passes of a harder set succeed, at 0.51 s. Trying 4 new rows instead of 12 was ruinous (five of seven trees open
after 5 s), and 24 or 60 gained nothing.

Propagation needs no new rule, only several applications of reduced-cost fixing at one node: the `tightenings` of a step.

## The node

Three quarters of the time went to 15 pivots per node, each over all columns: 14 unweighted and 5.5 weighted rows per pivot row, and one more scan
for each fourfold of the flipped bounds. The unweighted rows now add up to one step function, the others are added three to a pass, and the ratio test keeps a
maximum per 64 columns. The same trees take 3.0 s instead of 6.9 s and 2.2 s instead of 3.8 s on a loaded 8-core machine. Floats would halve the
memory traffic, but thousands of columns have a reduced cost near 0, so their errors would add up to more than the move bound's margins. We did not try them.

## Results

On 8 slots, in virtual time, with the placement search of the same commit. The first column is the wall time of real runs, except for the last row and the seed 31 of `storage-clusters`:

| Night | Before | After |
|---|---|---|
| `cloud-groups`, seed 4 | Proven with 480 s of worker time | 25 s of work |
| `cloud-groups`, seed 31 | 21 hosts short after 60 s | Proven after 9 s |
| `storage-clusters`, seed 31 | 1,930 / 1,926 after 64 s | Proven at 1,929 after 40 s |
| `cloud-noise`, seed 31 | Bound 1,465 after 60 s | The rounded-up LP, 1,467, after 39 s |
| 54 nights of 1,000 VMs, seeds 31 and 32, geometric mean | 0.50 s of work | 0.48 s. `services-interference` of seed 31 went from 0.7 s to 5.3 s |

A pass now takes about a second, so we did not build the repair of one count tree by many tasks.

## A night that we had not tuned on

`storage-clusters` of seed 41 then ended 152 hosts short after 75 s. Its passes took 2 s, but their trees 5 s and more, in chains that removed single VMs from a plateau of
equal LP values. Provers run beside a tree that should close in one task, and each round's higher proposal abandoned the last tree. Letting the replacing tree have its rounds
to itself was not enough: it outlasted its estimate too, and the next proposal replaced it, six times in a row. Now a count tree is replaced only after its estimated work, by one that may take
three times as much, so that some tree closes.

Eleven stored trees, three of them from that night, as a geometric mean:

| Least gain, as a share of the gap | Power of the class size in the order of new rows | Work | Trees above 4 s |
|---|---|---|---|
| 0.003 | 0.75 | 0.79 | 2 |
| 0.00001 | 0.75 | 0.62 | 1 |
| 0.003 | 0.3 | 0.56 | 0 |
| 0.0001 | 0.5 | 0.76 | 2 |
| 0.0001 | 0.25 (kept) | 0.39 | 0 |
| 0.00001 | 0 | 0.47 | 0 |

The sizes still have a heavy tail, so part of that difference is luck. Repair passes were no faster with the power 0.3 (0.83 s against 0.75 s), and the replay of
`series-noise` below rose from 0.48 s to 0.81 s.

On 8 slots that night's bound then reached the rounded-up LP after 59 s of virtual time.

## The move bound

Its trees have about 150 nodes, and its thresholds rise during the search, so the replay cannot be the same tree. We replayed the claims of three nights with each rule.

| Work of the replay | Steady `series-noise` | First `cloud-overhead` | Steady `services-spread` |
|---|---|---|---|
| Shared pseudo-costs, trusted without strong branching | 3.42 | 1.24 | 0.12 |
| Shared, the best 8 tried (kept) | 0.48 | 1.30 | 0.15 |
| Ancestors only | 0.99 | 2.34 | 0.21 |

## Depth

Neither the search, the engine's paths nor the checker recurse. But an interrupted search returns one whole path for each level that it descended, which is
quadratic. It now returns after 400 levels, and the replay has no limit, so a deep tree stays checkable.

## Without size classes

On `analytics` a count tree 10 hosts below a converged LP took 3.4 s, as much as the pricing tree then did. Sampled sizes at 4 hosts were too erratic to trust, up to
23,000 s. The pricing tree gained far more from [its discounts](discount-shares.md).
