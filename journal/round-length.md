# Fixed against adaptive round length

## Problem

A round costs about 0.3 s of idle workers, which favours long rounds. Long rounds search with stale bounds, and idle for long when
there are too few subtrees. DryadOpt used a fixed 10 minutes and fell to 45% efficiency when a run had only three rounds. mplrs
switches between two budgets by queue length.

## Options

`bench/rounds`, 400 workers. Fixed rounds are `--disable-policy ADAPTIVE_ROUND_LENGTH [--max-round-seconds 4]`.

| Rounds | Real pricing tree | Synthetic tree, skew 10,000 |
|---|---|---|
| Fixed, 4 s | 91.0% | 86.4% |
| Fixed, 16 s | 94.2% | 77.3% |
| Adaptive | 95.6% | 92.5% |

Nodes relative to a sequential search on eight random-cost trees (`--cost-depth 50 --children 2 --seeds 8`):

| Rounds | 0.5 worker-hours | 5 worker-hours |
|---|---|---|
| Fixed, 16 s | 0.99-3.61, mean 1.74 | 0.75-1.64, mean 1.11 |
| Adaptive | 0.76-1.12, mean 0.97 | 0.69-1.15, mean 1.00 |
| Adaptive, without the depth-first window | not run | 0.60-1.30, mean 0.96 |

One tree's ratio depends on when the optimum happens to be found. Earlier parameter sets had a worst tree of 1.23 and 1.32 at a
mean below 1, so 1.2 is not a guarantee for every tree. The 1.32 came from doubling instead of tripling, which we had expected
to help.

## The rule

The first rule doubled the budget, and quartered it when less than half was used. During ramp-down it oscillated (8.4, 3.0, 4.4,
1.8, 2.6, 4.3 s), and it ended in a dozen rounds of 0.35 s that were mostly overhead. The present rule multiplies the budget by
(used share / 0.55)^2, between 1/4 and 3, and scarce work alone never takes it below 1 s. Together with a steeper task profile and
a smaller reserve, this moved three synthetic trees on 100 workers from 90.7%, 88.6% and 88.2% to 91.8%, 91.4% and 91.0%.
Single changes from there, when the target share was 0.5:

| Change | Efficiency |
|---|---|
| Target share 0.4 | 90.5%, 89.7%, 88.0% |
| Floor of 2 s | 91.5%, 90.5%, 90.5% |
| Longest round 30 s | 91.9%, 90.3%, 90.0%; a real pricing tree fell from 93.1% to 90.8% |

A round must hold several main-tree nodes. Applying that floor whenever one slot searched the main tree was a mistake: a packing
node used its whole budget, so rounds of dives went from 3 s to 12 s at once. It now applies only if the main tree holds half the
slots.

## Heuristics beside a tree

A heuristic uses its whole budget and a tree task about 85%, so the tree's workers idled. Giving bound trees 1.3 times the budget
in such rounds cut a proof from 268 to 255 s with 50 of 400 slots on heuristics (310 to 283 s on equal machines), and one of half
the size from 308 to 248 s with 200. The last round still waits for its heuristics after the tree has ended.

## Slow queues

With a launch delay d the budget lies between d and 6d. The 20-hour pricing tree takes 194, 265 and 449 s at d = 0, 5 and 30 s.
Real runs with `solve --launch-delay`, on 15 cores that were overloaded threefold, so that the times say little. All ended optimal:

| Night | No delay, 32 workers | 5 s, 32 workers | 30 s, 4 workers |
|---|---|---|---|
| `measured-bind5-k03` | 6 rounds, 70 s | 3 rounds, 83 s | 3 rounds, 203 s |
| `uniform-bind5-k06` | 1 round, 7 s | 1 round, 41 s | 1 round, 102 s |
| `new_class4` | 5 rounds, 65 s | 3 rounds, 94 s | 3 rounds, 200 s |
| `new_class5` | 4 rounds, 41 s | 3 rounds, 80 s | 3 rounds, 203 s |
