# Figures of release 0.1.0

These were measured on the clusters of [scaling.md](../docs/scaling.md#hardware-and-method), which defines the terms and has the commands.
[scale-runs.md](scale-runs.md) has the decisions that they led to.

## A fixed proof

The pricing trees of the benchmark nights are too small for these clusters. This one is of a constructed instance with 700
VMs, searched with all pruning on: 1.38e12 nodes, or 31 hours on one of these cores.

| | 400 cores | 1,000 machines |
|---|---|---|
| Wall time, with ramp-up and ramp-down | 303 s | 125 s |
| Rounds; tasks | 26; 84,405 | 15; 190,772 |
| Work units | 7.931e13 | 7.932e13 |
| Sum of the rates alone, per second | 2.80e11 | 8.29e11 |
| **Efficiency** | **93.4%** | **76.3%** |
| Utilization | 96.6% | 83.9% |

On 1,000 machines the proof is short: 8 of its 15 rounds last under 7.2 s. The waits take 10% of the time and the
overhead 5.5%. Running tasks are 9% slower than the search alone, because each machine's one core also compiles code,
serves the network and runs duplicate attempts.

## Round overhead

Milliseconds, as p50 / worst round. None of these runs has 100 rounds, so the p99 is the worst round. The night is `new_class1`, whose
rounds mostly run one heuristic per slot; on 1,000 machines it ran with `--max-budget 1s`.

| Phase | Proof, 400 cores | Night, 400 cores | Proof, 1,000 machines | Night, 1,000 machines |
|---|---|---|---|---|
| Rounds | 26 | 10 | 15 | 11 |
| Plan | 19 / 94 | 5 / 16 | 128 / 517 | 16 / 33 |
| Launch | 4 / 8 | 0 / 1 | 18 / 61 | 3 / 13 |
| Input | 1 / 29 | 19 / 136 | 2 / 56 | 114 / 300 |
| Merge | 37 / 166 | 23 / 92 | 230 / 444 | 35 / 148 |
| Commit | 34 / 47 | 29 / 36 | 58 / 83 | 62 / 123 |
| **Overhead** | **95 / 241** | **78 / 197** | **443 / 1,098** | **250 / 540** |
| Search | 14,006 / 21,028 | 5,062 / 7,253 | 5,990 / 22,236 | 2,912 / 6,953 |
| Wait | 265 / 426 | 4,446 / 6,419 | 754 / 2,028 | 5,023 / 7,073 |

A round of heuristics lasts as long as its slowest task, so it uses about half of the slot time or less.

The leader's machine during the proofs, as mean / busiest second:

| | CPU | Received | Sent (of about 180 MB/s) |
|---|---|---|---|
| 400 cores, the night included | 6% / 41% | 0.1 / 1.0 MB/s | 0.2 / 2.6 MB/s |
| 1,000 machines | 43% / 74% | 0.8 / 4.0 MB/s | 1.4 / 6.5 MB/s |

The second row includes the machine's own worker (up to 12.5%) and its 1,000 tunnels. A follower's machine was at 34%.

## A full night with failures

`./roundpack solve new_class1_1000_5_01.vbp --cluster ... --workers 400 --deadline 30m --detach` on 400 cores, in 100
worker processes. The masters killed 5% of the processes every 10 s, and the leader's machine was destroyed after 9 minutes
and not replaced.

| Measure | Value |
|---|---|
| Result | 299 hosts, bound 298, on disk after 1,790 s. The night is not proven optimal. |
| Rounds | 145. Only the last, at the deadline, was cut short. |
| Attempts | 82,606 tasks, with 2,179 lost or failed attempts and 8,410 speculative ones |
| From the loss of the leader to the next task on a worker | 1.5 s |
| Overhead: p50, p99, worst | 141, 289, 298 ms |
| Round: p50, p99, worst | 12.3, 16.7, 16.8 s |
| Utilization | 53% |
| Output directory | 64 MB |
| `verify`, on 8 cores | Passes in 7.3 s. `verify --full` had not finished when it was stopped after 100 s. |

## Recovery

Twelve virtual machines (AMD EPYC, JDK 17, 2 ms round trip, speeds up to 2x apart): three masters and six to eight worker
machines of 2 cores, and a client. Up to seven runs were searching during each fault, usually three.
Times are from the fault to the first task attempt of the last run to resume, read from the workers' logs.

| Fault | Trials | Result |
|---|---|---|
| Leader killed | 6 | Tasks run again after 1.7-3.6 s |
| Leader paused | 3 | 1.4-2.6 s |
| Leader cut off: both directions, outgoing, incoming | 1 each | 1.6 s, 3.3 s, 1.7 s |
| Leader's machine destroyed | 1 | 1.6 s |
| Power lost on all masters and workers; half of the workers return | 1 | 9.4 s from the start of the processes |
| Power lost on the client too | 1 | `resume` continues after the last round that it had printed |
| Disks limited to 20 operations and 1 MiB per second | 2 | A commit takes 1.3-3.1 s instead of 0.04 s; no election |
| 5% of workers killed every 10 s, a quarter of their machines destroyed between map and merge, others paused for 15 s | 1 | Every round has the clean run's `state_digest` |
| Clocks up to 17 minutes apart, with a failover and a restart of all masters | 2 runs | The result is on disk 1.2-1.3 s before the deadline |
| All masters down across the deadline | 1 | The client returns in time. The restarted cluster closes the run at the same round |
| Half of the tasks fail on every attempt for 8 s | 2 runs | Those rounds are `cut_short`, and their subtrees stay open |

The kills, pauses and partitions of the leader each hit seven runs at once. One was searching, and one was held at each
of these steps: plan, merge, before and after the blobs are stored, and before and after the commit.

On one shared machine with 32 cores, one master of three was killed for good, and a second one was killed and restarted
1.5 s or 3 s later. The cluster had a leader again 2.7-5.1 s after that start (4 trials).

## Stragglers and sharing

Both tests run the start of the fixed proof on 400 cores.

| Test | Result |
|---|---|
| 6% of the slots at a tenth of their speed, and `master --kill-workers 0.05` | The four rounds with the same plan as in the clean run and with all slots in use took 0.96, 1.01, 1.08 and 1.17 times as long. None of 18 rounds was cut short. |
| Three runs with a deadline of 60 s; 76% of the workers are withdrawn after 26 s | All three met the deadline. They completed 38%, 31% and 31% of the work. |
