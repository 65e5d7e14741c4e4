# The reserve ignored large inputs, many clusters, slow disks and a busy client

**Found by** models that tested the largest inputs and the clients, and by one that read the records of 0.3.0.

**How it showed.** On 3 cores of a busy machine, unless stated:

| Case | Deadline | Before | After |
|---|---|---|---|
| 2 clusters of 600 VMs, 300 ms per fsync | 20 s | 20.0 to 25.3 s, on 2 cores | 16.6 s |
| 50 runs of 1,000 VMs in one Java process, with an unreachable cluster | 25 s | All late, by up to 2.1 s | None late, in 2 trials |
| The same | 15 s | All late, by up to 2 s | 5 to 9 late, by up to 0.3 s, in 4 trials |
| 20,000 VMs with 50 resources and 100 groups each | 45 s | | 30 s |
| 5,000 clusters of 4 VMs | 70 s | | 55 s |
| The last two | 15 s | 36 s, 39 to 50 s | Still late |

**Cause.** The reserve had caps: 10 s for the input's size, half of the remaining time for the start-up, and a quarter of the deadline for the clusters. It had
no term for the disk. The fallback plan took a third of the remaining time even if the output needed all of it, and 6.7 s more once a run was 10 s late.

**Fix.** The cutoff precedes the deadline by at least the estimate of the output, without a cap. The estimate grows with the input, with the start-up of a large
input, and with the time that the run's first files took, scaled by the count of fsyncs. For a fleet that is the time of all its directories, and its runs
share the cores, as do all open runs of a process that are due within 10 s of each other. The fallback gets only what the estimate leaves, and the wait for a late round 0 grows with it. See also
[quadratic-output.md](quadratic-output.md).

A proof check was cancelled only after the plan was prepared, so its threads could take the cores beyond the cutoff. It now ends with its budget.

**Failed attempt.** Timing only the directory's creation left all 50 runs late. Adding the wait for a CPU permit met the deadline once, and then missed it in 3 trials.
So the runs of a process now count each other's output.

**Tests.** `RunDeadlinesTest` and `PendingOutputTest` have the arithmetic, `WriteTimeTest` counts the fsyncs, and `BoundCheckTest.checkEndsWithItsBudgetWhileTheCallerIsBusy` has the check.

**Cost.** A deadline of less than about twice the mandatory work gets a shorter search, or none. The slow disk above had 3 or 4 rounds, and now has only round 0.
Opening a run takes two more fsyncs.

**Still open.** Reading, round 0 and the output cannot be skipped, and no reserve meets a deadline below their time. Their profiles are now flat: no step takes more than a tenth
or so. `ShortDeadlineTest` is the expected failure. The reserve is also measured only at the start of a command, so it misses a disk or a machine that becomes much slower later,
and runs that the process starts later. With current hosts, the mandatory work takes:

| Input | Time |
|---|---|
| 20,000 VMs with 20 resources | Up to 13 s |
| 20,000 VMs with 50 resources and 100 groups each | 25 to 37 s |
| Each cluster | 8 to 11 ms |
| A slow disk | About 30 fsyncs in sequence, or 50 with several clusters |
