# The master's cost per task

## Problem

On 1,000 machines the last waves of a round asked for 7,700 tasks per second, and the scheduler's thread could do about
10,000: it took 48 µs per message. The goal was 50,000 in the simulation, and a leader under half of its CPU.

That simulation charges a constant per message, so any goal can be met by editing it. We first wrote `MasterBenchmark`, a real
master with 1,000 real workers over TLS on loopback, to have something to calibrate against. All figures are CPU time per
task on a shared 32-core machine with a load of 20 to 60. Equal builds differ by about 20%, and once by a factor of two.

## Steps

| Build | 1,000 workers, one run: scheduler thread, all threads | 50 workers, 100 runs |
|---|---|---|
| Before | 15, 115 µs | 120, 310 µs |
| Batched events, sender threads, handlers on the network threads, one pass per dispatch | 10, 54 µs | 17, 77 µs |
| Also loops and plain comparators in place of streams | 6 to 7, 45 to 51 µs | 12, 57 µs |

The second column was the surprise: every dispatch sorted all owners with streams, so 100 runs cost eight times as much per
task as one, and the master was down to 7,000 tasks per second.

Each part by itself, removed from the second build (commit 5b09e97, "Try weighted shares and a batching master behind
temporary properties"). The first two rows ran in a burst of other load, so they overstate the gain.

| Without | Scheduler thread | All threads |
|---|---|---|
| Handlers on the network threads | 23 µs | 173 µs |
| Sender threads | 25 µs | 114 µs |
| Batches | 15 µs | 80 µs |
| Nothing | 10 µs | 54 µs |

`OpenJob` now travels with the first attempt, and a closed job's id with the next message. That was not measured alone. What
remains on the scheduler's thread is flat: no method has more than 15%.

## Calibration

The old code took 7.4 µs per message here and 48 µs on the real leader. That figure was wall time on a machine that also ran
1,000 software tunnels, and included the system calls that wake the network threads. We assume that the difference lay in
those calls and in preemption, since the processors are the same. So the simulation charges the whole 48 µs to a sender
thread, and twice the local cost to the scheduler. It then reaches 81,000 tasks per second, limited by the senders. If the
factor of 6.5 applies to pure computation too, the limit is 25,000. Only a real cluster can tell. On loopback the real
master reached 32,000 to 64,000, and the old one 28,000 to 42,000, sharing the machine with their workers.

## A backlog caused duplicates

With 5,000 simulated machines the rate fell to 26,000, and 100,000 tasks took 202,000 attempts. The senders' queue was over
100 ms long, so every attempt looked overdue, and its duplicate made the queue longer. Predictions now include the job's
recent time between dispatch and report outside the task: 76,000 tasks per second and no duplicate. The p99 rounds of
stragglers.md moved by at most 4%.

## Efficiency on 1,000 machines

`bench/rounds --hours 31 --node-cost 100 --machines 1000`, with the real time of plan and merge as p50 / p99:

| | One slot each | Two slots each |
|---|---|---|
| Old message cost | 85.7%, 162 / 372 ms | 68.9%, 249 / 473 ms |
| New message cost | 88.2%, 161 / 357 ms | 80.5%, 270 / 464 ms |
| Also at most 6,000 or 10,000 tasks per round | 83.1%, 111 / 167 ms | 72.1%, 159 / 265 ms |

scale-runs.md had proposed that limit. It halves the driver's time, but fewer waves leave a longer wait for the last task,
which costs more than twice as much. It was one `Math.min` in `RoundPlanner.divideBudget`, and was not committed. The driver's
profile is mostly the front coding of paths, already on all cores.
