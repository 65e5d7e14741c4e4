# Midnight on 400 cores

## Problem

The goal for 2,000 nights at once is a p99 of 30 s on 1,000 machines, over the nights that 0.2.0 finishes in 6 s. The leader was expected to
decide it. [scaling.md](../docs/scaling.md#many-nights-at-once) has the figures: the easy loads are from a2b8f575 and midnight from 43f33162.
No parameter was tuned on the midnight of seed 7, but one client's nights had been run before, on 40 one-core workers.

## What decides the tail

Not the leader. It used 5 to 6 cores for the first 20 s and under 3 after that. A new leader's profile in that burst is 41% JIT compiler,
22% drivers and 8% scheduler.

The migration phase decides it. [move-effort.md](move-effort.md) gives a night with a large gap in moves up to ten core-minutes, where 0.2.0
spent a fixed 6 to 30 worker-seconds. So "ordinary" by 0.2.0's clock includes about a tenth of the nights that now run for minutes. They
gain from it: `services-equal` at 1,000 VMs goes from 217 moves to 148, for 605 worker-seconds instead of 29. In all, the ordinary nights move 10% fewer
VMs for 2.1 times the worker time. 1,000 machines would shorten their waits, but not a chain of seven rounds with tasks of 3 s.

| Option, none built yet | Expected effect |
|---|---|
| Scale the total budget with the square of the VM count, not linearly | 200 VMs get 24 s instead of 120. One such night took 127 worker-seconds. It leaves the slow nights of 1,000 VMs |
| An option for the effort, which a provider lowers | Meets the p99 by construction, and gives up most of the 10% |
| Less effort on a busy cluster | Rejected: plans must not depend on the load |
| Write each better plan as it is committed | The first result is early, and the final one is not |

## Other findings

- **Overload is slower than a backlog.** The leader finished 305 to 480 nights per second while 2,000 per second were offered, and 913 once the
  submissions had ended. It never used more than 5 of 8 cores. The cause was not isolated. Storing a submission is a large part of a night's
  cost, and the reconciliation also lists all open runs twice a second.
- **A job's time limit ignores the queue.** A round of 145 tasks was cut short after 67 s, with 33 of them never started. Its prediction assumes
  that the run has all workers. That costs work and equal digests, never an answer.
- **The ten open nights used 5,067 worker-seconds,** so the weights and the narrowing keep them out of the way.
- **Cold clients are most of the p99 on easy nights.** The 1,008 nights need 24 worker-seconds. In a cold JVM the first result takes 3 s.
