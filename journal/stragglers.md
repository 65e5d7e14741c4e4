# Stragglers: speculation or returning the input

## Problem

A round ends with its last task. With 5% of 400 workers at a tenth of their speed and 5% killed every 10 s, retry alone
makes the median round 4.6 times as long as a clean one. The goal was a p99 of at most 1.5 times.

The figures are from `SchedulerBenchmark`, which runs the real scheduler on a virtual clock: 400 workers whose speeds
differ by up to 2x, 100 rounds for each cell, one seed. A killed worker restarts after 2 s and has lost its speed
estimate. The faults alone take about 9% of the capacity. [figures-0.1.0.md](figures-0.1.0.md#stragglers-and-sharing) has the figures from real machines.

## Options

*Returning the input* means that nothing is duplicated: the job ends at 1.15 times the clean round, and the subtrees of
the unfinished tasks stay in the frontier. It needs no code of its own, since it is the job's time limit with
`SPECULATION` off. It was given the true clean time, which a real planner would have to estimate.

Each cell is p99 round / clean median, then the completed work per second.

| Policy | 16 s, 8 tasks per slot | 2 s, 8 tasks per slot | 8 s, 2 tasks per slot | 4 s, 1 task per slot |
|---|---|---|---|---|
| No faults | 1.00, 257 | 1.00, 253 | 1.01, 192 | 1.01, 184 |
| Retry only | 5.05, 56 | 4.86, 55 | 8.02, 38 | 11.6, 19 |
| Speed-aware dispatch only | 4.92, 59 | 4.39, 109 | 5.27, 39 | 10.1, 19 |
| Speculation only | 1.40, 227 | 1.22, 236 | 1.42, 153 | 2.12, 107 |
| **Both (the default)** | 1.29, 229 | 1.28, 236 | 1.31, 170 | 1.73, 117 |
| Returning the input | 1.11, 231 | 1.05, 241 | 1.10, 171 | 1.05, 165 |

## Decision

Speculation. Returning the input has the better tail and, with several tasks per slot, 1-2% more throughput. But all 100
of its rounds were cut short, against none, so the rounds of a run would depend on timing in the normal case. It would
also lose every whole-slot heuristic that landed on a slow machine. It stays as the job time limit, far above the budget.

With one task per slot the goal is missed, and no scheduler can meet it without discarding tasks or running most of them
twice: a task that is killed near its end must run again from its start. Planning two tasks per slot is enough.

## Steps and wrong guesses

The first rule duplicated a task when its predicted remaining time exceeded 1.2 times that of a new attempt. It met the
goal with 8 tasks per slot (1.29), and we took it to be finished. With one task per slot it was at 3.2. The worst rounds
all had the same history: the task on one slow worker, its duplicate on another. A slow worker never completes an attempt,
because its duplicate wins. Its only speed samples were lower bounds from stopped attempts, so it looked 3 times slow
when it was 15.

| Change, in order (4 s, 1 task per slot; clean 8.7 s) | p50 | p99 |
|---|---|---|
| First rule | 17.5 s | 27.5 s |
| Once 10% of the attempts are left, duplicate any with over a quarter of its time to go | 14.5 s | 29.0 s |
| Count a stopped, overdue attempt as if it had needed twice its delay again | 14.5 s | 19.7 s |
| In that tail, count only attempts on workers that are measured and not slow | 14.4 s | 15.1 s |

These changes did not raise the discarded work of clean rounds (0.0-1.8%).

The first property test of the scheduler found a wrong answer: a speculative *combination* could start while one of its
input summaries was being recomputed, and omit it. The checksum comparison reported it in some schedules, and the
comparison with a central merge in the others. `DUPLICATE_ATTEMPTS`, `--kill-workers` and `--launch-delay` exist to run
such checks on a real cluster. They only cost time, so they are off.

## Preemption

Three runs with rounds of 1, 4 and 16 s share 400 simulated workers. Shares of the completed work:

| Rule | Shares | Discarded |
|---|---|---|
| None: a free slot goes to the run with the fewest attempts | 29.4, 32.4, 38.2% | 0.0% |
| Preempt after 2 s below the full share | 29.8, 33.0, 37.1% | 1.6% |
| **Preempt after 2 s, weighted by the missing fraction** | 29.4, 32.4, 38.2% | 0.4% |

We expected preemption to matter more. The remaining difference is the time between rounds, in which a run with short
rounds has no tasks. Preemption stays because it bounds the wait of a new run behind tasks that take minutes.

## Duplicates on a saturated cluster

The [midnight on 492 workers](time-breakdown.md) had no fault, and still discarded 10,700 of its 128,000 worker-seconds while tasks waited for slots. Many duplicates started in the
same tick as their originals. A worker's speed is its time per work unit in its last few seconds, and a unit costs 1.2 ns in one kind of task and 3 ns in another. So a worker that had just
searched a bound tree looked slow, and its next task ran twice.

We replayed the logged jobs of that midnight and of the region on the simulated cluster, with each task's measured cost. Machine speeds were drawn with the spread measured in the region:
14% between machines, and 13% between the tasks of one. With the old rule, the replay is close to the measurement, whose p90 was 33 s with another order of the runs. One seed:

| Rule | Midnight: p90, mean | Discarded | Region: its jobs | Discarded |
|---|---|---|---|---|
| Before | 28.3 s, 12.1 s | 14,200 s | 188 s | 290 s |
| No duplicates | 23.1, 10.4 | 100 | 192 | 0 |
| **A factor of 3 while no slot is idle** | 23.2, 10.5 | 1,100 | 187 | 230 |
| That, and speeds over 10 s instead of 3 | 23.3, 10.5 | 800 | 188 | 200 |
| That factor, and a duplicate is judged by the fastest idle worker | 23.2, 10.4 | 5,100 | 188 | 680 |
| All three, and speed samples relative to the job's other tasks | 23.4, 10.5 | 2,800 | 182 | 360 |
| All three, and a factor of 0.8 while slots are idle | 23.2, 10.5 | 11,900 | 181 | 3,500 |

We had expected earlier duplicates to shorten the region's rounds, which last twice their median task. They gain 4% at most, because the machine that is slowest in a round is mostly not
the one that was slow before, and a duplicate that starts when the first slot is free ends at 1.4 times the median at best. Only several tasks for each slot remove that wait.

## Workers of unknown speed

The next midnight still discarded 1,600 worker-seconds in its first rounds. Of the duplicates that started within 0.3 s of their originals, 1,163 of 1,427 had the original on a worker with samples for less than 8 s of work units, and
436 on one with none, which counts as 1.5 times the median. Such an attempt now gets a duplicate only once it is overdue at the median speed, or as a backup in the tail of a wide job.
With the stragglers above, the p99 round changes from 14.9 to 14.8 s with one task for each slot, and from 21.8 to 22.2 s with two.
