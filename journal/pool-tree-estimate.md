# The remaining work of a pool tree

## Problem

An open night ran for 30 minutes on 400 cores, and nothing told the user whether waiting could help. The planner had only
2^(gap / δ) with the root's δ, which it never corrected: an error of 30% in δ is a factor of 20 at ten levels.

## Estimators

The data are complete trees of random subsets of 300 to 650 VMs of the narrow classes: 44 trees of 300 to 31,000 nodes. A
throwaway script replayed each in the order of 8 or 64 slots, stopped after a fifth of its work, and compared each estimate
with the true remainder. These trees were used for tuning. Trees that did not close in 7 minutes are missing, which favors the formula.

| Estimator | Within 3x, 8 slots | Within 2x | Range of the ratio | Within 3x, 64 slots |
|---|---|---|---|---|
| The formula 2^(gap / δ) | 36 | 28 | 0.17 to 7 | 40 |
| Tree weight: closed leaves count 2^-depth | 19 | 10 | 0.06 to unbounded | 10 |
| Log-linear fit of the closed subtrees' work to their gap | 19 | 15 | 0.83 to 338 | 34 |
| 20 Knuth probes from random open nodes | 41 | 37 | 0.18 to 2.1 | 41 |
| Branching process over gap strata, with a prior that doubles per δ | 43 | 34 | 0.38 to 3.5 | 43 |
| The same, with the prior's growth fitted to the gains (kept) | 43 | 39 | 0.39 to 5 | 43 |

On the first 31 trees:

- Tree weight needs closed subtrees, and a wide round has closed almost none after a fifth of the work. A weight of 0.35 for
  Together did not help (11 against 12 within 3x).
- The branching process without a prior, which borrowed the nearest strata's nodes, was within 3x on only 12 to 23. It charged
  the unseen leaves with the work of nodes near the root. We had expected it to win.
- Separate counts for Together and Apart gained nothing, so open nodes need only their parent's gap.
- With δ made 30% too low, the formula was within 3x on 7, the fixed prior on 20 and the fitted one on 29. A unit test with a wrong δ
  showed this weakness first.

Knuth probes are as good, but each estimate costs 20 dives of the most expensive nodes, and their nodes prove nothing. The branching
process is free. The stratified sampler `bench/pool/PoolTreeEstimate` was removed in "Remove the sampling benchmark of pool trees".

## In real runs

[figures-0.7.0.md](figures-0.7.0.md#pool-tree) has the result on 31 new trees. Some of them had run once before with another seed, which
showed the following fault.

Before any node is solved, the estimate still rests on δ. Fewer strong branching candidates ended the root's selection after half the
iterations, δ came out too low, and the first estimates of small trees were a median of ten times too high. The root now solves the
children of its best pair almost to the end.

The estimate of a large tree rises in its first rounds, because nodes near the root gain more than those below: `new_class1_1000_5_04`
went from 12,000 worker-seconds at the root to a total of 46,000 after 41%.
