# Meeting the deadline whatever hangs

## Problem

`result.json` must be on disk by the deadline, counted from the start of the command. The driver has its own time limit, but
it can be late: a merge can be slow, a cluster can be paused, a listener can block on a full pipe. After the last commit the
command still has to build the plan, render the report and sync five files, all in code that has never run.

## Design

The search runs on a second thread, and the main thread depends on nothing that it does. At a cutoff the main thread fences
that thread with a new store epoch and writes the result from the last commit in the output directory. The same code serves
a local driver and the mirror of a cluster's run. The driver's own limit is a quarter of the reserve before the cutoff, so in
a normal run it ends first and its last, shortened round counts.

## Options for the reserve

| Reserve | Result |
|---|---|
| 0.8 s + 0.1 ms per VM, or 2% of the deadline up to 10 s | Missed a 10 s deadline by 0.52 s with every worker stopped, on 15 cores at a load average of 30 to 50 |
| At least the command's own start-up time, up to half of the remaining time | Met the deadline in the same test at the same load. A caller of the Java API, which has no start-up to measure, missed a 15 s deadline by 0.18 s |
| Also at least a sixth of the deadline, up to 2.5 s (chosen) | Covers that caller, whose cold finish took 0.68 s |

Any constant alone fails on a slow enough machine. The start-up (JVM, option
parsing, reading the input, syncing the first files) is the same kind of work as the finish and more of it, so it is a free
measurement of this machine, this disk and this input size. The same change also made the two fixes below, and the warm-up
in [cold-start.md](cold-start.md) loads the writers early. The test was not repeated for each of them alone.

## Wrong first guesses

- The first version killed the workers and waited for their exit before it wrote the result, to free the cores. The kill is
  now asynchronous, and the wait comes after `result.json`.
- It also started the first worker process on the main thread. `ProcessBuilder.start` blocks until the child has called
  `exec`, so a child that is stopped early enough would have blocked the result for good. Found by reading, not by a failure.

## Limit

With no committed round there is nothing to write, so the command waits up to 20 s more for round 0. A deadline shorter than
the start-up is therefore exceeded.

## A busy client

Under a provider's load, the output of 10,000 VMs with current hosts missed the deadline. The fallback plan therefore has a timeout beside its
work budget, and the reserve has slack of up to twice the output's estimate. [promise-check.md](promise-check.md) has the numbers.

## Short timeouts on an overloaded client

Three tests failed on 6 cores beside 12 busy threads and three other test runs, because cold code ran inside a fixed timeout.

| Symptom | Options | Choice |
|---|---|---|
| `status` showed the output directory's state for a run that its healthy cluster had deleted. Its 5 s include the first TLS handshake | Double the timeout for everybody; add the command's start-up time, which measures how slow the machine is | The second, also for `cluster status` |
| `anAttachedClientMeetsTheDeadlineWhileTheClusterHangs` got a stop at the deadline instead of `cluster_unreachable`. The likely cause is a round 0 so late that the test paused the master less than 2 s before the command's end, for which that reason is right | A longer deadline, which is less strict; a shorter silence, which would blame healthy clusters | The test keeps its deadline, and accepts that reason only if the pause came after the first 8 s |
| The proof check of a false optimum was abandoned after 0.5 s and reported as `owed`, in 10 of 12 runs | A higher floor, which every underestimated check would add to a short run; count CPU time, of which cold code needs nearly as much | The limit stays, since `owed` is true. The test reports 3 minutes of elapsed time, which gives it a budget of 1 minute, and then passed 12 of 12 |

Under the same load, `outageAcrossTheDeadlineReturnsTheLastAnnouncedRound` once had its result on disk after 15.6 s of 15 s. A caller of the Java API has
no start-up that measures the machine, so its reserve does not grow with the load, and its writers were still cold. A larger reserve would shorten every short
run. A process now loads the writers when its first run on a cluster starts, as the commands do. The failure was too rare to measure that gain.
