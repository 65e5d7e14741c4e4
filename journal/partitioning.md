# Splitting and repartitioning the frontier

## Problem

Every task needs at least one subtree that outlasts its budget, and nobody knows the sizes. The prior art over-decomposes:
Embarrassingly Parallel Search makes 30-100 subproblems per worker, and DryadOpt searches breadth-first up to 2,000 open nodes
per machine and deals them at random. Our driver handles every subtree in every round, within a fraction of a second.

Figures are from `bench/rounds` with 400 workers and 20 worker-hours, unless stated.

## First design: count subtrees

The commit "Add the round engine" gave each task 16 to 256 subtrees, split ranges by depth, and searched shallow subtrees first
while the window was not full. It reached 92.0% on the synthetic tree, but only because the simulation assumes 200 ms of overhead.
The frontier grew to 408,000 subtrees (5.6 MB), the run stored 113 MB, and plan and merge really took 0.49 s (p50). An interrupted
depth-first search returns siblings at every level, and most of them take microseconds.

## Second design: few, large subtrees

A task closes the tiny siblings itself, and labels the others with their height above the deepest one. Three times that height plus
log2 of the sibling count is the size rank. A task searches its smallest inputs first. The frontier fell to 29,000 subtrees
(0.21 MB), the store to 12.5 MB and the driver's time to 0.10 s. Efficiency fell to 88.8%, which the changes in round-length.md and
budgets.md recovered.

At first the plan split the top-ranked ranges into single nodes until a quota was used. On a real pricing tree most of a range's
1,000 children are empty, so ten ranges took the quota, and ramp-down needed 15 rounds. Giving each range 2^(rank / 4) parts, scaled
to fill the window, moved that tree from 91.4% to 94.1%. Divisors of 1, 3 and 8 were within 0.8 points of each other.

Each policy off by itself, with the largest frontier in brackets:

| Policy off | Real pricing tree | Synthetic, skew 10,000 | Synthetic, skew 1,000,000 |
|---|---|---|---|
| None | 95.6% (0.17 MB) | 92.5% (0.33 MB) | 90.5% |
| `WIDENING` | 32.8% | 85.8% | 84.5% |
| `CLOSING_SMALL_SUBTREES` | 95.8% (0.16 MB) | 92.7% (0.69 MB) | |
| Dealing by size | 95.7% | 92.7% | |
| `WIDENING`, `TASK_WAVES` and `ADAPTIVE_ROUND_LENGTH` | | 24.0% | |

Closing small subtrees does nothing for a pricing tree of depth 4. On the deep synthetic tree it halves the frontier and the store.

## Shuffled against size-estimated partitions

Dealing round-robin by descending rank won about 1 point while the splitting was poor, and nothing afterwards. It also needed a sort. The
commit "Deal subtrees by shuffle alone" removed it. The rank still decides what to split and what a task searches first.

## No gain

On 100 workers: 80% or 90% of a task's budget for widening instead of 50% or 70%; more widening slices (up to three times the
frontier); counting only interrupted slices (0.1 points for twice the frontier); a height weight of 1 or 6. The synthetic trees still spend more than half of their
rounds in ramp-down, where the rank cannot tell the last large subtrees from the rest.

## Frontier growth

Thirty minutes of a search that does not finish (`--hours 100000`):

| Options | Largest frontier | Stored | Efficiency | Plan and merge, p50, on 2 shared cores |
|---|---|---|---|---|
| Default | 1.50 MB | 99 MB | 97.0% | 0.28 s |
| `--disable-policy DEPTH_FIRST_WINDOW`, no limit | 2.70 MB | 288 MB | 97.6% | 1.36 s |
| `--frontier-limit 1000000` | 0.92 MB | 23 MB | 76.8% | 0.08 s |

We expected a blowup without the window, and there is none in bytes: tasks are depth-first and take their smallest inputs first. What
fails is the driver's time, which the efficiency column does not charge: 8% of a round instead of 2%.

The first limit only stopped widening, and one round overshot it fivefold. It now also limits the tasks per slot, which is what
costs efficiency at 1 MB.

The frontier is one list in depth-first order. A cover replaces its input in place, so the merge never sorts, closed siblings
coalesce in one pass, and a node's descendants are an interval. The driver's live heap was 10.8 MB after 100 rounds on 16 slots and
11.4 MB after 2,000 rounds and 91 MB of records, with the directory store in the same process.

## Open

A main-tree task stores its input for replay and its closed subtrees, each with whole paths. Thirty minutes of a deep binary tree of
cheap nodes on 400 workers stored 878 MB. Coding both against the round's frontier would shrink that, but a replay would then need the
frontier.
