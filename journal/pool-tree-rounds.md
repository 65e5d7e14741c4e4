# Rounds of a pool tree, planned from its estimates

## Problem

`new_class1_1000_5_04` closed on 400 cores in 291 s at 69% utilization, where the simulation had promised 95%. We suspected machine speeds and
mispredicted work units. The task logs refuted that: a task's time per work unit ranged from 0.9 to 2.1, about what machines that differ twofold explain.
The simulation had simply run heuristics only, with no pool tree. The real run lost its time in three places:

| Part | Time | Utilization | Cause |
|---|---|---|---|
| Until the first full round | 47 s | 44% | Root and split on cold JVMs, with 3 s heuristics beside them |
| Five full rounds | 151 s | 87% | Each waited 3 to 4.5 s for its last task |
| Nine further rounds | 89 s | 52% | Each did only a third of the remaining work |

The engine sized subtrees by their depth within one task's result, and gave the largest ones in pairs to one task, which began with the smaller. A
depth-first search that is interrupted returns its root's Apart child, which holds 58% of the work. So the largest subtree shrank slowly.

## The model

`bench/rounds --pool-levels` replaces the nodes by random gains and by costs per level from a trace, with a restart of 0.15 s and an enumeration of up
to 0.9 s. With the old planner, 19 levels gave 1.18 million nodes, 21 rounds and 65%; the real run had 1.15 million, 23 and 69%. We fitted only the depth.

| Planner, on that model | Rounds | Time | Worker-seconds | Utilization | Open for 300 s: clean, `--faults` |
|---|---|---|---|---|---|
| Old | 21 | 188 s | 50,800 | 65% | Not run |
| One task per subtree, large ones split first, rounds of 60 s | 11 | 135 s | 44,100 | 79% | Not run |
| Late budgets limited by the remaining expected work, not the remaining budget | 12 | 139 s | 45,700 | 80% | 89%, 79% |
| Tasks of up to 20% of a round, not 30% | 11 | 135 s | 45,300 | 83% | 91%, 82% |
| 15% | 11 | 135 s | 45,800 | 83% | 91%, 84% |
| 20%, and 4 subtrees per slot, not 8 | 12 | 137 s | 45,400 | 81% | 91%, 84% |
| A reserve within the budget in place of an overrun of a third, and a shorter split (kept) | 13 | 141 s | 47,600 | 83% | 90%, 80% |

The last row ran with `use_all_workers`, whose heuristics count. It costs a little because its rounds are shorter, and we kept it since a
budget is then a limit. Longer rounds would regain that, and were not tried. Real kills cost less than `--faults`: see
[figures-0.7.0.md](figures-0.7.0.md#an-open-night).

On 8 slots, restarts matter more than the last task. Six real trees of about 500 VMs took 430 simulated worker-seconds with the old planner, 380 with 4
subtrees per slot, and 361 with 2 and longer tasks. So few slots get 2. Much of that gain is the heuristics that no longer fill the tree's free slots.

## The split

Sixteen of 232 paths, as the mean of 2^(gap / 0.009) at their ends:

| Budget of a split task | 1.5 s | 2.5 s | 4 s | 10 s |
|---|---|---|---|---|
| `new_class1_1000_5_04` | 15,400 | 20,100 | 14,400 | 10,200 |
| `new_class4_1000_5_23` | 2,700 | 2,600 | 2,800 | 2,400 |

The root's scores already rank the pairs, so the budget is now 2 s. The round takes 2.2 s on warm workers and 6.3 s on cold ones, whose eight threads
starve the JIT compiler. Ten seconds might pay for a tree of hours.

## Slow enumerations

One enumeration of `new_class5_1000_5_24` visited 4 million patterns to keep 2,159. After Together, the LP fixes only the sum of two prices, and the
enumeration ignores the decisions, so we divide the rise of that sum evenly. Its core of 80,000 patterns reached only two levels, so that nodes priced up to four times
before an enumeration held. The core now grows with the cost of an enumeration. We did not measure the two apart: a node that enumerates takes 10 to 15 s of work,
where one enumeration alone had taken 17 s, and the estimate after the first round fell from 81,000 to 30,000 worker-seconds.

| Multiplier vectors | 3 | 11 | 19 | 27 (kept) | 35 | 45 |
|---|---|---|---|---|---|---|
| `new_class3_1000_5_13`: million nodes; CPU seconds | 27; 1.9 | 14; 1.2 | 11; 1.2 | 9.8; 1.0 | 9.2; 1.2 | 8.6; 1.1 |
| `new_class5_1000_5_24` | 174; 10.7 | 45; 2.6 | 26; 1.8 | 21; 1.7 | 19; 1.9 | 17; 2.2 |

Exact pricing before an enumeration changed nothing in any of 11 cases on `new_class1_1000_5_04` and cost a quarter of it, so wide cores skip it.

## The node

Geometric means over 13 complete trees of 380 to 750 VMs, unless stated. CPU times on these machines vary by 10% between equal runs.

| Change | Nodes | Work |
|---|---|---|
| The pivot row as four ones per column, without the fixed columns (kept; 9 trees) | 1.00 | About 0.94 in CPU time |
| No unscored candidates (kept, for its lines) | 1.00 | 1.00 |
| Candidates ranked by the sizes of their subtrees, not the product of their gains | 1.03 | 1.03 |
| Pseudo-costs that fade after 1.7 scores, not 4 | 1.02 | 1.02 |
| Columns only by type, 7 to 14 each | 1.02 to 1.05 | 1.05 to 1.07 |
| Twelve more rounds of cuts up to denominator 5 in the root's basis (sum of 9 trees) | 0.97 | 1.08 |

We expected the last to gain half a level. It did so only on trees of about a hundred nodes. Denominators up to 5 above the pools would lift the roots of
`new_class5_1000_5_24` and `new_class1_1000_5_04` by 0.008 and 0.006 host, about one level. That needs general cuts in a pool's definition, which is a
new proof rule and would also leave the solver one format of cuts. It is the best untried step.

## A bound below the incumbent

The merge accepts a closed node of the packing tree only at the incumbent's host count, so a tree cannot aim lower without a change to the ledger. The root alone can: its
duals are a price certificate with subset-row cuts, which the verifier has always read. `new_class1_1000_5_45` has its bound of 290 again, after 12 s. With solver seed 41 and a deadline of 100 s, b23257fc ended at 289.

## Whole runs

The six nights of performance.md take 60% of release 0.2.0's worker-seconds at c6d3a114, or 53% by the geometric mean, so the target of half is missed. The
58% of [the earlier entry](pool-tree-speed.md#whole-runs) compared different machines and one seed. The two nights of 1,000 VMs are four fifths of the sum, and
nearly all their work is nodes, which got only a little faster. In a local worker, the serial collector stopped all threads for a tenth of a tree's
time. `-XX:NewSize=512m` cut one round from 115 to 104 worker-seconds; we did not measure its cost in memory, and left it out.
