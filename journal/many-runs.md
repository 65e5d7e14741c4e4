# Many runs on one cluster

## Problem

About 100 nights arrive within seconds, and a few of them stay open and would use the whole cluster for 30 minutes. Equal
shares give those as much as a night that needs ten more seconds. A priority must not change any run's rounds, so it can act
only in the scheduler.

## Weights

`ManyRunsBenchmark` runs the real scheduler on assumed nights: 27 easy, 54 of 5 to 15 rounds on 8 to 32 slots, 10 large and 3
open. Seconds from submission, for arrivals within 10 s. The variants are in commit 5b09e97, "Try weighted shares and a
batching master behind temporary properties". A weight is 1 / (1 + (w / 200 s)²).

| w | Ordinary: p50, p99 | Large: p50 | Discarded |
|---|---|---|---|
| Equal shares | 12.0, 44.8 | 86.5 | 1.0% |
| The run's worker time so far | 11.8, 51.3 | 95.1 | 0.9% |
| That, plus the budgets of the present job | 10.2, 35.7 | 79.9 | 1.8% |
| The worker time since the last progress, plus those budgets | 10.3, 34.5 | 67.8 | 5.1% |
| **The same, without faster preemption** | 10.7, 35.5 | 68.5 | 1.9% |

Our first guess, least attained service, was worse than no priority. An open night is new too when it arrives, and its first
round of 400 slots runs at full weight for a long time, while the ordinary nights age round by round. Counting the job's own
budgets fixes that, and is most of the gain. Half weights at 100 to 600 s and exponents of 1 to 4 moved the p50 by up to
1.5 s and the p99 by up to 3.4 s.

The driver stores w in the manifest's timings, so that it survives a failover and no digest covers it. The least weight is
1/32, and an owner without an attempt always goes first, so a stalled run slows down but does not stop.

Three more ideas, each by itself, against the third row:

| Idea | With, without: ordinary p50 | Discarded | Decision |
|---|---|---|---|
| Preempt sooner, by the ratio of the weights | 10.2, 10.9 | 1.8%, 1.3%; for arrivals within 300 s, 3.7% and 1.0% at no gain | Removed |
| Measure the deficit against the demand, not the share | 10.2, 10.2 | Equal | Removed |
| No backup attempts while other runs wait | 10.2, 10.2 | Equal | Removed |

No order creates capacity: 400 cores have 18,000 worker-seconds in 45 s, so the width that the solver asks for decides more.

## The leader

85 real nights on three masters and 6 slots on one machine, with budgets of 10 ms, and the leader killed after 25 s. The
leader's CPU seconds until then, by thread:

| | Rounds | Network | Call handlers | Drivers and commits | Scheduler | Live heap | All drivers restarted |
|---|---|---|---|---|---|---|---|
| 0.1.0 | 923 | 18.4 | 16.5 | 10.7 | 2.5 | 195 MiB | 1.5 s |
| Now | 685 | 10.6 | 6.4 | 13.4 | 1.4 | 270 MiB | 2.1 s |

The solvers differ, so the rounds do too, and the second run was under a profiler. One signal used to wake every waiting
client at every commit, and each then confirmed the leadership with both followers. It is now per run; with the scheduler's
changes, that cut the network and handler time per round from 38 to 25 ms. Sharing one confirmation among concurrent reads,
and a limit on concurrent merges, were not built: the leader used 2.2 cores, and its heap was not short. The heap has grown,
probably because each driver also holds the verifier's copy of its instance.

A worker cached four decoded problems, fewer than the runs that it serves here. It now keeps up to 128 as soft references.
That was not measured alone.
