# A packing tree that closes gaps

## Problem

Some nights end one host above the rounded-up LP, and the packing tree did about one node per worker and second there, with
pairs chosen by their LP value alone. A general solver had closed one such night over an enumerated pool in 618 nodes, and
had raised the bound of three others by 0.002 to 0.047 host in 20 minutes.

## A wrong guess

From those figures we expected a gain of 0.0004 host per level on `new_class3_1000_5_13`, so 2^85 nodes. The first harness
measured 0.003. A child's gain needs 200 or more dual iterations to show, and the best pair gains two or three times the mean.
Mean gain of a pair in thousandths of a host, as the geometric mean of its two children:

| Night | 12 iterations | 48 | 192 | 400 | Best of 90 pairs | Correlation with the pair's previous gain |
|---|---|---|---|---|---|---|
| `new_class3_1000_5_13` | 0.16 | 0.59 | 1.27 | 1.38 | 2.7 | 0.84 |
| `new_class1_1000_5_04` | 0.41 | 1.61 | 3.74 | 4.15 | 10.8 | 0.99 |
| `new/class1_500_5_0` | 1.03 | 3.50 | 5.80 | 5.86 | 14.1 | 0.82 |
| `new/class5_500_5_1` | 0.45 | 1.62 | 3.18 | 3.35 | 10.5 | 0.94 |

Together gains about 2.4 times as much as Apart. A regression on ten free features (value, prices, steepest-edge weights,
nearby patterns) reached a correlation of only 0.3 to 0.6, so pseudo-costs are kept by pair.

## Library or own simplex

The root LP over five columns per type, then one child with a basic column fixed to 0, on one busy core:

| Solver | 500 rows: cold, child | 1,000 rows: cold, child | Objective |
|---|---|---|---|
| ojAlgo 57.1.0, `ExpressionsBasedModel`, which solves the child cold | 1.8 s, 1.7 s | 6.1 s, 5.6 s | Wrong, with status `OPTIMAL`: 8,501 for 157.97, and 22,252 for 312.97 |
| `DualSimplex` | 0.35 s, 15 ms | 1.2 s, 35 ms | Confirmed by integer duals |

OR-Tools and HiGHS are native code, whose results we cannot keep equal across machines, and were not run here. Strong
branching also needs to copy a factorized solver and stop it after some iterations. An iteration takes about 125 µs at 1,000
rows: 30% in the dense kernel of the LU factors, 20% in the pivot row, 15% in the updates and 15% in factorizations. Moving the
switch to the dense kernel or the refactorization interval by a factor of three, and vectorizing the pivot search, changed
that by less than the noise of the machine.

## One pool, or one per subtree

The first format had one pool for the run ("Define the certificates of the pattern pool"). Of 20 nights, only 7 had a root
pool below 1.5 million patterns: a pool grows with the third or fourth power of the gap. The gain per level did not rise as
fixing shrank the pool, so a pool buys speed and no strength. So the upper levels now branch on a core that proves nothing, and
a node enumerates its own pool once its gap is small. `new/class5_500_5_1`, whose root pool does not fit, spends about half of its
work on these enumerations. Enumerating at 0.7 or 1.4 times the core's gap gave 181 s and 138 s, against 138 s. Four in ten enumerations were
spoiled by patterns of negative reduced cost outside the core. Exact pricing finds those at a sixth of the cost, and running it
first took `new/class5_500_5_3` from 248 s to 169 s.

Shrinking the core to fit the root's budget failed. With 22,000 patterns up to a reduced cost of 0.01, the duals of
`new_class5_1000_5_24` left the core at depth 3: its LP claimed a gap of -0.001 where the truth was 0.080. The core must now reach
0.015, and a large cluster retries with four times the budget.

## What each change gained

Estimated seconds of work for the whole tree, from sampled trees. Equal settings differ by up to 40% between samples.

| Change | Night | Before | After |
|---|---|---|---|
| Pseudo-costs by pair, few candidates near the leaves, and children that start from their probe's basis, in place of 128 candidates at every node | `new_class3_1000_5_13` | 4,400 | 720 |
| | `new/class1_500_5_0` | 2,300 | 130 |
| One round of cuts at each node | `new/class1_500_5_0`, `new/class3_500_5_2` | 192, 45 | 129, 55 |
| Twice the iterations for the first score | The same | 129, 55 | 117, 46 |
| 4 candidates next to the leaves instead of 2 (not kept) | The same | 129, 55 | 163, 80 |
| Scores for all pairs at the root | The same | 108, 73 | 129, 55 |
| Up to four rounds of cuts and denominators to 5 in the upper levels | `panigrahy_class6_1000_5_23`, `new/class1_500_5_0` | 726, 108 | 533, 164 |
| Candidates grow by 1.4 per level instead of 1.25 | The same | 1,013, 176 | 533, 164 |

Only the first is clearly above the noise. At the root, subset-row cuts gain 0.002 to 0.05 host, and denominators 3 and 4 up to
0.012 more, which is about one level. They close no night without a tree.

## Degenerate LPs

`panigrahy_class6_1000_5_23` has 31,000 patterns of reduced cost 0. Its root took 38,000 to 240,000 iterations, and some nodes
over a minute. Tolerances and larger perturbations changed little. The cause was the choice of columns: the 4,000 of least reduced
cost left some types uncovered, so the restricted LP was infeasible and its duals useless. With the best five columns of every
type added, the root takes about 3,000 iterations. The perturbation is a hash of the pattern: as a function of its index, it cost
9,000 iterations at every change of pool.

## Tasks

A subtree that another task takes over starts from the root's basis and without a pool. With up to ten tasks per slot, each
enumerating for 1.5 s, five workers did 45 nodes per second on `new_class3_1000_5_13` and the frontier grew to 76 subtrees. Three
changes together raised that to 70 and closed the night in 233 s: the root's pool is cached in each process, a slot has at most three
tasks, and a task finishes subtrees of up to four levels before it returns. That last rule first had no limit. A check by a model
found a night whose LP equals the target, where every subtree looked small and one task ran until the deadline; the overrun
is now at most a third of the budget.

The cap exposed the engine's widening, which cut each task into slices and returned up to 75 subtrees for five workers; the tree is
now widened only until every task has a subtree. Ending a task early when its next node would not fit was tried and removed: it
gave up a part of every slice.

## Out of reach

| Night | Gap after cuts | Gain per level | Estimate |
|---|---|---|---|
| `new/class6_250_5_1` | 0.104 | 0.007 | 1,800 s; it has too few types for this tree to be planned |
| `new/class5_500_5_0` | 0.145 | 0.007 | 12,500 s |
| `new_class5_1000_5_24` | 0.096 | 0.007 | 8,800 nodes, 8,900 s |
| `new_class1_1000_5_04` | 0.208 | 0.008 | 870,000 nodes, 136,000 s |
| `new_class4_1000_5_23` | 0.167 | 0.011 at the root, less below | 44 million nodes, 2.3 million s |
| `new_class1_1000_5_02`, `new_class5_1000_5_13`, `new_class3_1000_5_23`, `new_class4_1000_5_15`, `measured-bind5-k03-s305` | 0.14 to 0.42 | 0.003 to 0.013 | 2^35 to 2^57 nodes, from one partial dive each |
| `panigrahy/class1_500_5_0` | 0.101 | 0.001 | Over 2^100 nodes |
| `measured-bind2-k03-s307` | 0.039 | 0.0015 | No core: tiny VMs give over 1.5 million patterns below a reduced cost of 0.005 |
| `uniform-bind5-k04-s303`, `measured-bind5-k05-s302` and `-s306` | | | No core: exact pricing alone takes 13 s, or an estimated 10^5 s with untuned prices |

## On 400 real cores

`new_class5_1000_5_24` was estimated at 8,900 s of work, and was still open after 5 minutes and 12,700 s in the tree. The root took until
round 5, which lasted 58 s beside heuristics. The tree then grew by a factor of three per round, and filled the cluster only in
round 12, after 210 s. Its rounds lasted about three times their budget. Splitting the root into hundreds of subtrees in one round is not tried.
