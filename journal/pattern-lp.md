# The pattern LP: master and heuristic pricing

## Problem

Bounds and dives both start from the pattern LP. The prototypes showed that general LP solvers take seconds per re-solve
and that heuristic pricing dominates once the master is proximal coordinate descent.

Figures are the objective after a fixed work budget from a cold start, one seed, one thread. Missing columns
keep it too high, so we read lower as better; see "A misreading" for where that failed. The machine was shared, so work units were compared and not seconds.

## Pricing move

A single-swap tabu walk scores about 4,000 neighbours per step. We remove two entries and add the best pair instead, which
covers about 100,000 neighbours: with types ranked by price, the best partner of a type is the first bit of five ANDed
bit rows. The kernel is scalar, so it has no slow phase before the optimizing compiler runs. The tabu walk was not ported.

| Change, by itself | `uniform-bind5-k04` | `measured-bind5-k05` |
|---|---|---|
| Walk tolerance 0.008 / 0.02 / 0.05 | 246.674 / 246.637 / 246.621 | 209.955 / 209.775 / 209.762 |
| 5 / 20 moves per walk | 246.758 / 246.637 | 209.919 / 209.775 |
| Random third entry in 0% / 20% / 90% of moves | 246.165 (not converged, from below) / 246.610 / 246.632 | 209.823 / 209.814 / 209.959 |
| Partner window of 32-63 ranks / adaptive up to 256 | 246.732 / 246.602 | 209.886 / 209.813 |
| Candidates by ascending instead of descending price | 246.830 against 246.732 | 209.979 against 209.886 |

Wrong guesses:

- One narrow window looked free, since nearly all fitting partners are just above the needed price. The rare dearer ones
  are the best columns, and they were the ones lost.
- Ascending order made the best pair improve in many small steps: 38 exact checks per move.
- One table per 64-type window took 3.2 MB at 10,000 types and 53% of the time. One bit row per level takes 0.8 MB;
  the same work fell from 22 s to 15 s. Reading rows as aligned words instead of at byte offsets took a window from 10.2 to
  7.5 ns. The number of levels (64, 128, 256), row padding and loop unrolling each changed less than the noise.
- On fleets of replica groups the LP falls slowly, so we suspected that walks miss loads with many copies. Giving exact
  enumeration as much work as the walks changed nothing (212.10 against 212.09 after 1 s; the limit is 211.94). Dropped.
- Every walk took the same few overpriced types. Limiting the excess that one type may contribute to a pass changed
  `roadef_a2_2` after 0.25 s from 96.08 (best load worth 1.85) to 97.415 (1.002).

## Master

| Change, by itself | Result |
|---|---|
| Over-relaxation 1.5 | No gain: 246.751 against 246.758. Removed. |
| Step 0.001 / 0.003 / 0.01 | 246.686 / 246.758 / 246.822 on `uniform-bind5-k04`, but `materna_small_1000_3` stalls at 110.96 with 0.001 and reaches 113.219 with 0.01. Each task now decays its step. |
| 12 updates from the first iteration / 2 to 4, growing, with 1-move walks at first | The best load peaks at 2.5 / 1.1 to 1.3 on `materna_small_1000_3`; the objective after 0.8 s is 112.74 / 113.20. |

Copying the active columns contiguously, sorted by size and with their curvatures, took a solve from 3.0 to 1.8 ms. Hiding
the short loops from the compiler's unroller gained nothing and was dropped.

## A misreading

After 3 s we had 246.60 on `uniform-bind5-k04` and 252.92 on `panigrahy_class1`, below the prototype's 246.82 and 253.02, and
took that for better pricing. It was a stall: the objective then rose for ten rounds. Shifting worth from one resource to
another changes it very little, so small proximal steps need thousands of updates. The `uniform-bind5-k04` column above
therefore also rewards running fewer iterations, and only the other column is sound. Objective after 4 s:

| First step of a task, momentum | `uniform-bind5-k04` | `panigrahy_class1` (253.015) | `materna_large_1000_0` (32.58) |
|---|---|---|---|
| 0.02, none | 246.738 | 252.984 | 32.308 |
| 0.06, none | 246.815 | 253.014 | 32.465 |
| 0.15, none | 246.828 | 253.017 | 32.582 |
| 0.02, 0.5 | 246.801 | 253.006 | 32.415 |
| 0.02, 0.8 | 246.833 | 253.022 | 32.582 |
| 0.02, 0.9 | 246.833 | 253.018 | diverged |

A first step of 0.12 does what momentum does without new state. At 10,000 archetype VMs it reaches 3185.5 after 5 s, against
3135.7 with 0.02.

## Nodes of the packing tree

The proximal master cannot resolve an excess of 1e-4 over an integer, so nodes that should close branch instead. Nodes
with up to 400 rows use a dense primal simplex. Nodes to finish, within 4 s of work ("-" is unfinished):

| Master, branching | BPP359 | BPP181 | BPP40 | BPP14 | BPP119 | heavy-tailed 100 | catalogue 100 | `class4_250_5_0` |
|---|---|---|---|---|---|---|---|---|
| Proximal, dearest fractional pair | - | - | - | - | 3 | 53 | - | - |
| Simplex, dearest fractional pair | - | 23 | 685 | 929 | 3 | 549 | 322 | - |
| Simplex, price x balance | - | 58 | 201 | 167 | 3 | 18 | 26 | 332 |
| Simplex, price^2 x balance, peak 0.7 | - | 86 | 34 | 413 | 155 | 22 | 39 | 49 |
| Simplex, balance, peak 0.6 | 531 | 7 | 582 | 253 | 137 | 82 | 14 | 30 |
