# The reserve of a client with many runs

## The problem

A slow client [ended 40 nights without a search](first-plans.md#on-real-machines) after 63 of their 120 s. This is still open, and `StagedResultTest.theReserveForABurstThatHasEndedLeavesTheSearchItsTime` is expected to fail.

A burst stages nothing, so its reserve is an estimate, which each run makes once. The creation of a run waits for a CPU permit for up to a quarter of its time. `WriteTime` scales that wait by 22/9, the ratio of the fsyncs,
and the estimate for the outputs of all other open runs is added. A wait of 20 s thus reserves over 49 s, even if the other runs end long before. `detached` is the stop of a run whose cutoff came before its rounds were copied.

The symptom repeats on one machine: 240 nights of 300 VMs with 60 s from a client on one core. 36 of them had exit status 5 before second 45, and none ended after it.

## What failed: a reserve that shrinks

Commit 7469f6ce has `BurstSchedule`. The reserve followed the estimate of the pending outputs, down to a fifth of the time. A cluster got the latest end, and the present one with `LimitSearch`. The next change of those files removed it.

Each row is one run with one client core and 60 s. The versions of the first two pairs ran at the same time, each with its own master and worker.

| Nights | Reserve | Executable | Exit status 5 before second 45 | Late | Last result |
|---|---|---|---|---|---|
| 240 | Fixed | 204 | 36 | 0 | 44.7 s |
| 240 | Shrinking | 175 | 65 | 0 | 45.2 s |
| 300 | Fixed | 121 | 64 | 0 | 58.6 s |
| 300 | Shrinking | 113 | 0 | 128 | 63.0 s |
| 400 | Fixed | 152 | 0 | 236 | 63.7 s |
| 400 | Shrinking | 112 | 0 | 326 | 76.3 s |

We had guessed that the reserve is too long only after the burst has drained. These causes fit the numbers, but were not isolated:

- All runs of a burst reach their reserve before the first has ended, so all leave at once, and none sees the backlog fall.
- A run that stays polls its cluster twice a second, on the core that the outputs need. With 300 nights the fixed reserve had no slack, so each second of waiting made some late.

One late night is worse than exit status 5, so the fixed reserve stays.

## What might work

One queue for the outputs of a process, which measures how fast it drains and releases only as many runs as must leave. It needs one status call for all waiting runs, so that waiting costs nothing.

A site of over 128 clusters has the same fixed estimate, and all its outputs are really due together. Its 15 unused seconds of 70 on a saturated cluster are within the quarter that is allowed.
