# Cold workers

## Problem

At a midnight on 492 workers of one core, 762 cheap nights took 2,440 worker-seconds on processes that had just started, and 754 on warm ones.
[fixed-cost.md](fixed-cost.md#workers-on-one-core) had tried a warm-up on one sample, which gained nothing in all.

To measure it without a cluster, we recorded the tasks of round 1 of 28 steady nights of 200 VMs (14 hosting shapes, seed 77), and replayed them in a new JVM
that was pinned to one core. The figures are the CPU seconds of that process on a busy machine, and equal runs differ by about 15%. In a profile of the first 16 tasks,
the optimizing compiler took 49%, the baseline compiler 4% and class loading 3%.

## Options

| JVM options | Tasks 1 to 8 | 9 to 24 | 25 to 56 | 1 to 24 again |
|---|---|---|---|---|
| None, two runs | 7.9, 8.9 | 10.2, 7.7 | 16.2, 12.0 | 8.2, 6.4 |
| No uncommon traps, so that no code is discarded | 9.8 | 10.5 | 16.9 | 7.5 |
| No tiered compilation | 14.4 | 8.1 | 9.6 | 5.9 |
| Only the baseline compiler | 4.8 | 8.6 | 11.4 | 11.0 |
| Fewer loop optimizations | 10.2 | 11.9 | 16.3 | 6.8 |
| **Less inlining** (`FreqInlineSize=100`, `InlineSmallCode=1000`) | 6.7 | 8.1 | 7.8 | |
| The same with `MaxInlineLevel=6`, two runs | 7.8, 6.6 | 7.7, 6.7 | 8.0, 6.8 | 5.9, 5.9 |
| Half those sizes | 6.5 | 5.7 | 7.0 | 6.0 |
| Less inlining, with higher thresholds or no on-stack replacement | 6.2 to 7.8 | 6.3 to 7.4 | 7.8 to 9.3 | 5.6 to 6.5 |
| **Less inlining, after four sample nights** (11.9 s) | 2.8 | 5.1 | 8.5 | |

We had expected discarded code to be the cause, but compiling without traps gained nothing. The cause is the size of each compilation. Local workers already had the
lower limits, and [hard-night-start.md](hard-night-start.md) measured their cost in a warm JVM at 2%, within the noise. All workers now have them.

The earlier warm-up failed because its one sample had no current hosts and one shape. `SampleFleet.createNight` varies the density, the measured resources and the groups,
and has overloaded hosts and new VMs. `IdleWarmUp` solves six such nights and stops at the first real task, so a worker that gets work at once loses nothing.
A Slurm element has no idle time, and gains only from the lower limits.

## Result

`bench/run-midnight --workers 24 --one-core-workers --idle-seconds 20 --deadline-seconds 30` on the 140 nights of 200 VMs of `bench/generate-midnight --nights 200 --clients 1 --seed 5101`,
on 32 idle cores. Three alternating runs of 036453c6 and 70e9d66a; the latter also has an unrelated change to the width of rounds.

| | Before | After |
|---|---|---|
| p50 | 8.0, 5.7, 4.6 s | 3.0, 1.6, 1.3 s |
| p90 | 25.0, 23.9, 23.6 s | 17.9, 14.3, 13.5 s |
| Worker-seconds of the median night | 2.0, 1.5, 1.5 | 0.9, 0.8, 0.7 |
| Nights that reached the deadline | 20, 10, 10 | 4, 2, 1 |

Each worker process spends 10 to 15 CPU seconds on it while it is idle.

## A longer warm-up

At the [next midnight](time-breakdown.md), the compiler still had 36% of the workers' cores in the first seconds. The compilation log showed why: six sevenths of the warm-up's work were rounds
for moves, while a burst begins with openings, and half of the later compilations repeated a method whose code had been discarded.

`NightWarmUp` runs only round 1 of two nights in three, has more shapes, and continues for up to 48 nights or until the compiler is idle. These are the CPU seconds for three samples of 20 recorded
tasks of rounds 1 and 2 (seed 6102), in a new JVM on one core of a busy machine, after the warm-up has ended:

| Warm-up | Its cost | All threads | Beside the task's thread |
|---|---|---|---|
| Six whole nights | 16 | 17.7, 21.5, 32.4 | 3.9, 3.2, 5.9 |
| 18 of the new nights | 21 | 15.7, 18.5, 27.7 | 2.5, 1.9, 4.0 |
| **48 of them** | 37 | 15.0, 18.5, 27.5 | 1.5, 0.7, 3.0 |

On the first sample, no warm-up costs 1.8 times as much as the old one, and so does the baseline compiler alone. Code without uncommon traps is not compiled again, but stays 15% slower.

## The client

A client of 140 such nights used 67 CPU seconds: 35 in the JIT compiler, 14 in checking the bounds on moves, and 10 in everything else that a night needs, which is 70 ms each.
So 400 nights need 15 s of a machine with 8 cores, and that explains the slow clients of the large midnight. Nine tenths of a check is the solver's search, which supplies the steps.
A worker could record those steps for the client to check, but that was not built: on a busy cluster the job waits longer than the search takes.
