# The order of runs

## Problem

The median night of midnight needs under one worker-second and took 10 s. The workers are saturated whatever the order is: the first rounds of
200 nights alone are 160 billion work units, or 10 to 15 s of 26 cores, and they arrive within 10 s. But the 140 nights of 200 VMs need a fifth
of that. The scheduler gave each waiting run one slot in turn, so each of their tasks of 0.3 s waited for one task of 1 to 3 s of every other run.

A second reading of the round-robin rule (5a3dd6ed) found no wrong result, and one weakness. Its window came from the earliest deadline of any
owner, so one run shortly before its deadline put all others back into strict deadline order.

## Options

We recorded each task's budget and work for the 200 nights of seed 6102, and replayed them in a queueing model as submissions within 10 s on
26 slots. The 22 nights that the recording had cut short got one to three further rounds. The model has no client and no cold code.
Seconds, as means of four orders of submission, at 1.5 ns and at 2.5 ns for a work unit. *Size* is the run's worker time plus its job's budgets.

| A free slot goes to | p50 | p90 | Mean | Last first round |
|---|---|---|---|---|
| The fewest attempts, then the oldest job (before) | 3.2, 6.3 | 32.5, 57.6 | 9.9, 17.8 | 12.7, 22.7 |
| The fewest attempts, then the least worker time | 0.6, 3.7 | 34.3, 60.4 | 8.5, 16.5 | 14.1, 25.8 |
| The least worker time | 1.1, 5.2 | 31.2, 51.7 | 8.1, 16.0 | 7.8, 15.3 |
| The fewest attempts, then the least size | 0.6, 1.0 | 31.5, 55.7 | 7.9, 14.1 | 12.1, 22.5 |
| The least size times its attempts plus one | 0.4, 0.8 | 30.9, 55.0 | 7.7, 13.8 | 10.1, 18.6 |
| The least size | 0.4, 0.8 | 26.3, 47.0 | 6.8, 12.5 | 10.5, 18.3 |
| The same, and any owner of eight times the size is preempted | 0.4, 0.7 | 26.1, 46.8 | 6.8, 12.3 | 17.1, 27.7 |
| **The earliest due time** | 0.4, 0.8 | 24.8, 45.3 | 7.1, 13.1 | 7.2, 15.7 |
| The least remaining work, which nobody knows | 0.4, 0.7 | 15.3, 30.3 | 5.2, 9.3 | 52.3, 88.5 |

Our first guess, the least attained service, fails at the slower speed, because all first rounds tie at zero. Their budgets tell 200 VMs from 1,000.
Sharing the slots among runs of similar size was the second mistake: 26 jobs with one slot each all end late. Serving a job whole takes a fifth
off the p90. Preemption gains little, because a saturated cluster of 26 slots frees one every 0.1 s, so the existing rules were only kept from
taking a slot that the victim would get back. The p99 is within 5% for every order: it is the total work divided by the slots.

A pure order by size ignores deadlines and starves large runs. The due time puts the size on the scale of the job's own deadline instead, so one
number replaces the deadline order, its window and the penalty for stalled work.

| Parameter | Tried | Result at 2.5 ns |
|---|---|---|
| The size that is due after half the time | 4, **8**, 16, 32 s | p50 0.8, 0.8, 1.0, 3.0; p90 48.9, 45.3, 43.4, 43.7 |
| A first result's fraction of that time | 0.25, **0.5** | p50 1.3, 0.8 |
| The size up to which a job is served whole | 30, **60**, 120 s | p90 56.2, 45.3, 45.3. Above it, the [weights](many-runs.md) still keep an open night out of the way |

With plain aging, the waiting improvements of a burst all become overdue near their deadlines, just when the open nights start their migration
phase and need slots most. So an improvement never ranks before a new first result of its own size.

## Admission

The leader admits 64 more new runs than it has slots, in the order of their deadlines. The better order leaves exactly the large runs waiting,
and they then keep the small ones from the scheduler. A large run now counts as a quarter. That changes nothing for 200 nights on 26 slots, or
2,000 on 500. For 600 nights on 26 slots, the p50 is 57.1 s before, 16.3 s with the order alone, and 1.1 s with both, as without any limit.

## Result

`bench/many-sites` on three masters and 26 workers of one quiet 32-core machine, in three alternating runs of each build.

With the order, the admission and the client's [ranked permits](client-path.md), the p50 of the nights of seed 6102 fell from 9.5 to 12.7 s with 0.7.0
to 3.4 to 3.6 s. The median one-round night spent 4.8 to 5.8 s between round 0 and its last round before, and 0.5 to 0.6 s after, as the model
predicts. The rest is cold code in the client and the leader.

The next table is for 200 nights that nothing was tuned on: every second one of `client-01` of `bench/generate-midnight --seed 6101 --clients 5`,
with a deadline of 90 s. The later build also has a new search for moves.

| | 0.7.0 | 230ab5e0 |
|---|---|---|
| p50 | 10.2 to 11.8 s | 3.6 to 4.5 s |
| p90 | 45 to 48 s | 32 to 38 s |
| p99 | 78 to 87 s | 55 to 63 s |
| Worker-seconds | 2,185 to 2,220 | 1,904 to 1,971 |
| Those of the median night | 1.2 | 1.9 to 2.0 |
| The client's CPU seconds | 118 to 139 | 210 to 234 |
| Hosts; moves | 10,826 to 10,827; 11,365 to 11,425 | 10,827; 10,802 to 10,837 |
| Exit status 5 | 1 night | None |

The workers stay saturated: 1,950 worker-seconds are 75 s of 26 slots. So only less work can halve the p99.
