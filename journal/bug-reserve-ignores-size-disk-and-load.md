# The reserve ignored large inputs, many clusters, slow disks and a busy client

**Found by** models that tested the largest inputs and the clients, and by one that read the records of 0.3.0.

**How it showed.** On 3 cores of a busy machine, unless stated:

| Case | Deadline | Before | After |
|---|---|---|---|
| 2 clusters of 600 VMs, 300 ms per fsync | 20 s | 20.0 to 25.3 s, on 2 cores | 16.6 s |
| 50 runs of 1,000 VMs in one Java process, with an unreachable cluster | 15 s | All late, by up to 2 s | None late |
| 20,000 VMs with 50 resources and 100 groups each | 45 s | | 37 s |
| 5,000 clusters of 4 VMs | 70 s | | 55 s |
| The last two | 15 s | 36 s, 39 to 50 s | Still late |

**Cause.** The reserve had caps: 10 s for the input's size, half of the remaining time for the start-up, and a quarter of the deadline for the clusters. It had
no term for the disk. The fallback plan took a third of the remaining time even if the output needed all of it, and 6.7 s more once a run was 10 s late.

**Fix.** The cutoff precedes the deadline by at least the estimate of the output, without a cap. The estimate grows with the input, with the start-up of a large
input, and with the time that the run's first files took, scaled by the count of fsyncs. For a fleet that is the time of all its directories, and its runs
share the cores. The fallback gets only what the estimate leaves, and the wait for a late round 0 grows with it. See also
[bug-quadratic-output.md](bug-quadratic-output.md).

A proof check was cancelled only after the plan was prepared, so its threads could take the cores beyond the cutoff. It now ends with its budget.

**Failed attempt.** Timing only the directory's creation left all 50 runs late. The wait for a CPU permit is what shows the load from other runs.

**Tests.** `RunDeadlinesTest` has the arithmetic, `WriteTimeTest` counts the fsyncs, and `BoundCheckTest.checkEndsWithItsBudgetWhileTheCallerIsBusy` has the check.

**Cost.** A deadline of less than about twice the mandatory work gets a shorter search, or none. The slow disk above had 3 or 4 rounds, and now has only round 0.
Opening a run takes two more fsyncs.

**Still open.** Reading, round 0 and the output cannot be skipped, and no reserve meets a deadline below their time. Their profiles are now flat: no step takes more than a tenth
or so. `ShortDeadlineTest` is the expected failure. The reserve is also measured only at the start of a command, so it misses a disk or a machine that becomes much slower later.
