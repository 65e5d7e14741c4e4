# A faster pool tree, and one that fills a cluster

## The node

async-profiler on three trees of 500 and 1,000 VMs showed three costs that the first profile had hidden in larger items:

| Share | Cause |
|---|---|
| 11% to 28% | Cut separation, which searched from every type and numerator and walked all patterns for each move |
| 6% to 14% | The Markowitz search, which scanned every column for each pivot |
| Up to 12% | A factorization at the end of each probe, because the iteration limit equalled the limit on updates |

Each setting below ran on 26 or 27 complete trees of 20 to 130 s, on one thread with the same machine for all settings. Figures
are geometric means relative to the row's baseline. Machines were shared, so CPU times that differ by under 5% mean nothing.

| Change | Nodes | CPU time |
|---|---|---|
| Together: pivots from length classes, no last factorization, an inverted kernel, both forward solves in one pass, block updates, a list of neighbors in the separator | 0.98 | 0.72 |
| Separation from a sixth of the starts (kept, as one start for every other type) | 1.06 | 0.88 |
| 15 moves instead of 30 | 1.07 | 0.90 |
| Sparse factors and the pivot row as flat lists of steps (kept) | 0.99 | 0.97 |
| Candidates grow by 1.27 or 1.7 per level, not 1.4 | 1.07, 0.93 | 0.93, 1.26 |
| 1.2 or 3 candidates next to the leaves, not 2 | 1.12, 0.91 | 1.05, 1.24 |
| 0.05 or 0.16 iterations per type for the first score, not 0.1 | 1.31, 1.06 | 1.07, 1.17 |
| Unscored candidates at 12% or 70%, not 30% | 1.06, 1.01 | 0.99, 1.10 |
| Cuts from 0.7 or 3.5 levels on, not 2 | 0.86, 1.16 | 1.13, 0.96 |
| Growth 1.32, 0.08 iterations per type, 15% unscored, 60 cuts per round, more weight on balance (kept) | 1.06 | 0.89 |

The parts of the first row were not timed apart. The kept rows multiply to 0.55. The column counts, the switch to the dense kernel, 200
updates and more rounds of cuts changed nothing. Closing a leaf with its probe's duals, without an LP, saved 2% on one tree and was
dropped: the probe sees only its parent's columns, so other patterns usually refute its duals.

We expected the flat lists to remove mispredicted branches worth a quarter of an iteration. They gained 3%.

### Roofline

An iteration on `new_class3_1000_5_13` has 1,010 rows, 3,900 columns with 11,000 entries, 4,500 entries in the sparse factors, a kernel of
180 rows and 47 updates.

| Part | Operations | Cycles |
|---|---|---|
| Pivot row and sparse factors, twice | 20,000 indirect entries at one per cycle | 20,000 |
| Kernel, twice, and updates | 14,000 vector loads from the second-level cache | 14,000 |
| Ratio test, reduced costs and weights | About 5,000 columns and rows | 5,000 |

That is 12.5 µs at 3.1 GHz. We measured 71 µs with more than three threads for each core, against 125 µs before. Iterations are now
about half of a node, and the rest is spread over factorization (12%), integer pricing, column selection and separation (7%). The
enumeration is the exact pricing kernel, at 8% of [its roofline](../docs/performance.md#kernels). It was not changed.

## Filling a cluster

The tree tripled per round, so 400 slots had work after 82 to 210 s. The options for its top nine levels:

| Design | Serial nodes | Verdict |
|---|---|---|
| Branch on the root's nine best pairs everywhere | 0 | Not built. A loss of 30% in the gain of nine levels makes the tree six times larger |
| One round per level | 9, each with a restart and a wait for the heuristics | The old behavior |
| Two rounds of quick nodes | 38 | Not built: slower than the next |
| Each task dives along its own path; equal prefixes give equal pairs | 9 to 11 | Kept |

The dives repeat each other's work, on slots that would be idle. Their nodes have no cuts and fewer candidates: using them for the top five
levels gave 7% more nodes and 2% more time.

Restarting every Apart child of more than four levels from the root's basis costs 9%. Three more rounds of cuts at such a restart, to
replace those of its ancestors, made that 16%.

## Keeping 400 slots busy

`new_class1_1000_5_04` was planned for 400 slots and run on 80 cores, and its task times were scheduled on 400 workers.

| Build | Root round | Split round | First two full rounds | Their nodes |
|---|---|---|---|---|
| Tasks down to 2.4 s, subtrees dealt by a shuffle, cold JVMs | 10.5 s | 11.9 s | 65%, 86% | 120,000, 128,000 |
| The largest subtrees in the longest tasks, divided heuristics, the tuned node | 7.6 s | 10.9 s | 86%, 85% | 187,000, 189,000 |

The target of 90% is missed. The shortest task has a budget of 2.4 s, because it must afford an enumeration, and the slowest of those takes
6 s. So a round of 30 s ends about 4 s after the mean worker. Longer rounds should close the gap, and were not tried. The split round has a
budget of 4 s and a mean task of 4.9 s, but waits 11 s for the slowest one.

## Whole runs

Worker-seconds of the six nights in performance.md, on 8 workers, one run each:

| Build | Each night | Sum |
|---|---|---|
| 0.2.0, as documented | 65, 110, 150, 283, 620, 1,341 | 2,569 |
| Just before these changes, on the same machines as the next row | 54, 134, 169, 261, 424, 1,007 | 2,049 |
| After | 40, 81, 88, 202, 332, 737 | 1,480 |

The target of half is missed. The heuristics take 25 to 100 s of work per night. At 500 VMs a second of work also costs 1.5 s, probably
because eight cold threads compete with the JIT compiler.

## On 400 real cores

At 43f33162, with the defaults and seed 7. `new_class1_1000_5_04` closed, with the figures in [figures-0.7.0.md](figures-0.7.0.md#an-open-night). The five
rounds before its tree and the last five, with 796 down to 15 tasks, are part of its 69%. After 26% of the tree the estimate was 36,000 further
worker-seconds, and the whole run took 81,500.

`new_class5_1000_5_24` was predicted to close and was stopped after 95 s. Its first round of the tree took 59 s for 743 nodes, and raised the estimate
from 7,800 to 81,000 worker-seconds. Its nodes are too long for the tasks' budgets.
