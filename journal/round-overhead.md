# The fixed cost of a round

## Problem

A hard night is becoming a chain of 5 to 15 rounds of 0.2 to 1 s. On 400 cores a round cost 78 ms beside its tasks: commit 29,
merge 23, input 19 and plan 5.

## The commit overlaps the next job

A plan is a function of the state being committed, so the next job can start before that state is durable. The driver merges
the job's results only after the commit has succeeded, and a failed commit cancels the job. Nothing is reported earlier than
before, and a crash still loses only uncommitted work: at most one finished round and the start of the next.

We considered submitting the job and then committing on the driver's thread. That needs an asynchronous call in every
backend, and delays the commit by the planning time. A writer thread needs neither. Tests on a virtual clock keep the
sequential order, so the fault simulation does not cover the overlap; `BackgroundCommitTest` and the cluster fault tests do.

The listener now runs beside the next job, which hides the ledger audit of a local run too. A `cancel` from the listener
had to become synchronous, or a short job could have been merged before the driver heard of it.

## Small inputs travel with the first attempt

Each worker made one call for each new shared input before its first task. Inputs of up to 128 KiB are now inline. With 50
workers, 400 empty tasks and 20 KB on loopback, the median job fell from 7 to 5 ms and the master's CPU time per task from 63
to 39 µs. A real network should also save a round trip of 2 to 3 ms.

## Result

Medians in milliseconds for `new_class1` with `--max-budget 20ms`, 8 slots, one busy machine. The solver differs too, which
shows in plan and merge.

| | Plan | Input | Merge | Commit | Overhead |
|---|---|---|---|---|---|
| Three masters, 0.1.0 | 2 | 0 | 6 | 21 | 32 |
| Three masters | 2 | 0 | 6 | 1 | 9 |
| No cluster, 0.1.0 | 2 | 12 | 9 | 11 | 40 |
| No cluster | 6 | 2 | 22 | 2 | 31 |

The merge is what remains. Most of it is the problem's own combination of LP summaries, in a cold JVM if there is no cluster.
It was not measured on 400 real cores.

## The wait for the last task is larger than all of that

`ShortRoundBenchmark` (table in docs/scaling.md) shows that one task per slot uses about 70% of the slot time on machines that
differ by 2x, whatever the overhead. We expected two tasks per slot to help. They bring the p99 under kills within 1.3 times
the clean round, but gain 1 point of utilization without faults: every slot still gets exactly two. What counts is that the
last tasks are small. Four decreasing tasks beat eight equal ones.
