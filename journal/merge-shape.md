# Central against tree merge

## Problem

A task returns covers, which are under 1 KB, and findings such as columns and prices, which can be hundreds of times larger. One
link carries about 180 MB/s.

## Options

`bench/rounds --findings-bytes 200000 --disable-policy TASK_WAVES --speed-ratio 1 --max-round-seconds 2` on the real pricing tree, with
a deadline of 20 s for 400 workers and 30 s for 2,000. The central merge is `--disable-feature TREE_MERGE`. The simulation
models links and messages, but not the CPU time of the problem's reduction, so it favours the central merge.

| Findings | Efficiency, 400 workers | Efficiency, 2,000 workers | Round p50, 2,000 workers |
|---|---|---|---|
| None | 80.3% | 75.4% | 2.64 s |
| 200 KB, tree | 79.2% | 74.3% | 2.66 s |
| 200 KB, central | 72.8% | 41.8% | 4.43 s |

## Decision

Findings are reduced along a tree inside the round's job. A second job would have paid the launch delay twice. The tree's shape depends only
on the task count and the driver evaluates whatever the workers have not, so both ways give the same digests.

Covers stay central, because the driver must check them against the plan before it commits. It decodes and checks them in
parallel, and encodes segments, task inputs and the closed subtrees in parallel too. A profile shows pointer chasing in paths
and no single hot spot. Four subtrees per task instead of eight, together with a smallest task of 100 ms, cut plan and merge from 90 to
70 ms (p50) at 400 workers. Two more waves then spent part of that. In a run of 20 rounds most of the time is a cold JIT: the
same code took 32 ms in a run of 110 rounds, where it took 90 ms in the short one.
