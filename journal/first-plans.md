# First plans under overload

## Problem

Of 10,000 nights on 200 workers with 120 s, release 0.8.0 left 2,574 without a search. 1,037 of those needed 4% of the work that was spent.
Admission ordered runs by commits, deadline and memory, and the scheduler by [due time](run-order.md). Each was tested alone, and each undid the other:
the scheduler made improvements wait, which kept their admissions, so the first plans never reached it.

## Method

`NightRecorder` ran 180 nights of `bench/generate-midnight --seed 7301`, planned for 200 workers, and printed each task's budget and work. `MidnightSimulation` replays
them through the real drivers, round engine, admission and scheduler on a virtual clock. A step of the leader takes 2 ms on one core.

| VMs | Spec | Budgets of round 1 | Work of the first plan |
|---|---|---|---|
| 200 | 7.5 kB | 1.6 s | Up to 1.6 s |
| 1,000 | 40 kB | 3.8 s | Up to 3.8 s |
| 3,000 | 120 kB | 3 s | 22 to 35 s, nearly all for the moves |
| 10,000 | 400 kB | 16 s | 95 to 140 s, likewise |

Two constants are fitted to the real machines: their speed, so that a night of 200 VMs takes 0.9 worker-seconds, and the 20 rounds that follow the end of a recording, so that
midnight takes the 30,700 worker-seconds that were measured. The first guess, 2 rounds on faster machines, left 0.8.0 only 212 nights without a plan and no cheap one, so it showed nothing.
The model still flatters 0.8.0, with 5% to 14% of the nights instead of 26%. It has no cold code and no client.

## The order

`JobRank` is the only order. A run that has not been loaded ranks by its spec, as 1 s for each 8 kB. That is slightly high, because a run whose estimate is too low is loaded only to be queued again.

1. First results precede all improvements, and preempt them after 0.1 s. An improvement returns to the queue while a first result of its team is queued.
2. First results are ordered by their budgets times their time to the deadline, in steps of √2, and within a step by their due time.
3. A first result is overdue after a quarter of its time, which includes its time in the queue. The overdue ones get a quarter of the slots and of the memory, oldest first.
4. A run is admitted while fewer than 64 runs, plus one for each slot, precede it. If memory is short, the worst jobs that have not started are withdrawn.

| Option for the large nights | Why not |
|---|---|
| The size alone | A stream of small nights starves a large one |
| Overdue results first (0.8.0) | In an overload all are overdue, and the order is lost |
| The deadline plus a delay for the size | By calculation. The delay must exceed the spread of a burst's deadlines, about a third of the time, and must stay under a quarter to protect a large night from a stream |
| The overdue share in the order of deadlines | By calculation. A larger night has an earlier search deadline, so the share would go to the largest, just before it is too late for them |

## Results

Nights without a search for hosts or for moves, of 10,000 on 200 workers with 120 s. In brackets are those whose first plan needs under 2 s of work. *Now* is f342250a, which also plans first rounds differently.

| Leader's heap, seed | 0.8.0 | Now |
|---|---|---|
| 16 GiB, 1 | 504 (84) | 152 (0) |
| 16 GiB, 2 | 467 (74) | 117 (0) |
| 4 GiB, 3 | 1,148 (373) | 103 (0) |
| 2 GiB, 2 | 1,449 (488) | 732 (187) |

With 2 GiB the drivers' memory holds too few nights of 1,000 VMs to occupy 200 workers, and over a quarter of the slot time is idle.

Seconds of an ordinary midnight, 2,000 nights with 300 s, as p50, p90 and p99:

| Workers, seed | 0.8.0 | Now |
|---|---|---|
| 492, 1 | 0.8, 9.5, 75.9 | 0.8, 9.2, 76.2 |
| 492, 2 | 0.8, 7.6, 77.0 | 0.8, 8.2, 74.7 |
| 492, 3 | 0.8, 9.0, 78.8 | 0.8, 9.3, 77.4 |
| 200, 1 | 0.9, 26.2, 147.3 | 0.9, 26.4, 145.3 |

## On real machines

The 2,000 nights of seed 8401, five times within 10 s, with 120 s. There were three masters and five clients of 8 cores, and 200 pinned one-core workers on 25 machines. Each row is one run.
`check_run.py` replayed all plans, and none was unsafe or lost. Only the first run with a starved client had late ones. A night's need is its worker time in an ordinary midnight.

| Build, leader's heap | Without a search | Of those, needing under 2 s | Exit status 5 for their moves | Proven | Worker-seconds | p50, p90 |
|---|---|---|---|---|---|---|
| 0.8.0, 16 GiB, on other nights and machines | 2,574 | 1,037 with a mean of 0.9 s | | | 23,053 | |
| This order, 16 GiB | 15 | 0 | 373 | 9,294 | 22,041 | 33, 102 s |
| This order, 2 GiB | 793 | 62 | 376 | 8,627 | 16,166 | 22, 105 s |
| With the [memory of a waiting run](#the-memory-of-a-waiting-run), 2 GiB, and a starved client | 1,092 | 546 | 377 | 8,522 | 20,554 | 35, 115 s |
| The 8,000 nights of that run's other clients | 105 | 0 | 338 | 7,553 | 19,168 | 26, 100 s |
| 50d66afd, 2 GiB, and a client that lost a third of its cores | 144 | 13 | 424 | 9,414 | 22,093 | 23, 100 s |

The simulation had predicted both the success and the failure. It does not know the nights whose moves were searched, but too briefly for exit status 0.
The first plans occupy the workers until second 100, so those nights get a few seconds for all their later rounds.

With the new memory estimate, the workers were idle for at most 6% of the time from second 30 to 114, and the leader had no full collection. But the hypervisor withheld 55% to 70% of one client's cores
for the whole run. Half of its nights were created only after a minute, its calls timed out, and 118 of its results were late, by up to 4.7 s. So the cluster got only about nine tenths of the load.

In the last run the workers stayed busy, and no night was late. It meets the limit of 5% without a search, but 13 cheap nights miss the other target. They are among 40 nights of 1,000 VMs that the slow client took 53 s to create, and that
ended without a search after 63 of their 120 s. We suspect that the client derives its reserve from that time, and have not confirmed or fixed it.

## The memory of a waiting run

We measured the heap that dropping one `RoundLoop` frees, as a multiple of its spec, while it waits for a job.

| Nights | Ratio |
|---|---|
| Ten of midnight and of mixed hosts, with 200 to 10,000 VMs, in their first four rounds | 32 to 49 |
| `.vbp` files of 200 to 10,000 VMs | 26 to 47 |
| With groups and without current hosts: up to 1,000 VMs, 3,000 and 10,000 | 47 to 52, 56 to 60, 80 to 96 |

A job's inputs are 1 to 7 times the spec, but 90 times in one round of `in-memory-n1000`, so no constant fits the state. A waiting run now counts as twice its job's inputs, plus its spec
times a ratio that starts at 60 and reaches the 200 of a load at 560 kB. In simulation, with seed 2, these nights get no plan:

| Ratio | 1 GiB | 2 GiB | 16 GiB |
|---|---|---|---|
| 200, before | | 732 (187) | 117 (0) |
| 100, which covers every measured night | 758 (202) | 92 (0) | 135 (0) |
| 60, which is too low for large nights with groups | 112 (0) | 80 (0) | 130 (0) |
| **From 60 to 200** | 284 (37) | 78 (0) | 129 (0) |

The last three rows also have the [limit on loaded improvements](bugs/improvements-exceed-the-run-limit.md). Dropping the decoded problem of a waiting run would free nearly all of its memory. We did not build that, because
decoding is a tenth of the leader's time in a burst.

## What failed: ending the queue

A run that returns to the queue needs one more step to be closed. With 2,000 runs and 10 s, that made the last runs 0.2 s late. Closing them 5 ms apart, ahead of any admission,
was on time but left the workers idle from the fifth second: 554 rounds against 856. The cause of the delay was elsewhere: all admitted runs stop at the same instant, and each
had reserved only its own commit. Now a driver also reserves 3 ms for each admitted run. The queue closes one run for each 3 ms that it is short of, the worst rank first.

## The limit on preemption

Rule 1 had no limit at first, and a preempted task restarts, so [tiny nights starved a run](bugs/tiny-nights-starve-improvements.md) whose tasks outlasted their interval.
In simulation, an improvement has two tasks of 15 s for each slot, and first results take all slots for 1 s in every 5 s, for 10 minutes. There are six cases: 1, 2 and 8 slots in one team, and three with other teams.

| Option | Cases in which the improvement ends only after the stream |
|---|---|
| No limit | 5 |
| Protect repeated attempts on half of the team's slots | 2: those with more teams than slots, because `TeamDispatcher` does not know that protection |
| Also protect a task that has lost over twice its expected duration (chosen) | 0. Each ends within 3 minutes |

`TaskState.isPreemptible` holds the limit, and every choice of a victim obeys it. A task thus loses at most twice its expected duration plus one attempt, per leader.
A limit on the number of preemptions was not tried: a few preemptions of young attempts, which lose almost nothing, would close all slots to first results. The factor 2 is not tuned. It lets the protected half
of the slots end their tasks before the other half reaches the limit. The cost is that a first result or a team waits for the end of one task if all slots hold tasks at the limit.

With real processes on two slots and a night of 12 VMs every 2 s, a run with tasks of 6 s committed 5 rounds in 45 s instead of none, with 19 preempted attempts instead of 46. Each is one run on busy cores.

## Costs

- Under overload a night that wants a second round waits for all first plans of its team, even with a much earlier deadline. The p90 of the 10,000 nights rose from 95 to 108 s. Proof checks wait likewise.
- Such a night is loaded twice.
- No stored format and no message has changed.
