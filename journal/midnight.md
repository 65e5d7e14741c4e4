# Midnight on 400 cores

## Problem

The goal for 2,000 nights at once is a p99 of 30 s on 1,000 machines, over the nights that 0.2.0 finishes in 6 s. The leader was expected to
decide it. [figures-0.7.0.md](figures-0.7.0.md#many-nights-at-once) has the current figures: the easy loads are from a2b8f575, and the sample of midnight from 3a6acc59.
No parameter was tuned on the midnight of seed 7, but one client's nights had been run before, on 40 one-core workers.

The whole load on 400 cores at 43f33162, with ten client machines and ten open nights, of whose other nights 1,713 are ordinary:

| | No fault, stopped after 140 s | The leader and 10% of the workers lose power after 8 s |
|---|---|---|
| Ordinary nights: p50 | 6.9 s | 12.4 s |
| Of those, finished within 30 s; within 45 s | 86%; 90% | 85%; 88% |
| Their p99 | Above 140 s | 214 s |
| Their hosts proven | All 1,669 that finished | All |
| Their moves, against 0.2.0's on the same nights | 25,293 against 27,643 | 31,156 against 34,766 |
| All 2,010 nights | | 1,985 proven; none late or lost; 104,000 worker-seconds |

Of the 1,829 nights that both runs finished, one had other digests, from a round that was cut short while its tasks waited for slots.

## What decides the tail

Not the leader. It used 5 to 6 cores for the first 20 s and under 3 after that. A new leader's profile in that burst is 41% JIT compiler,
22% drivers and 8% scheduler.

The migration phase decides it. [move-effort.md](move-effort.md) gave a night with a large gap in moves up to ten core-minutes, where 0.2.0
spent a fixed 6 to 30 worker-seconds. So "ordinary" by 0.2.0's clock includes about a tenth of the nights that now run for minutes. They
gain from it: `services-equal` at 1,000 VMs goes from 217 moves to 148, for 605 worker-seconds instead of 29. In all, the ordinary nights move 10% fewer
VMs for 2.1 times the worker time. 1,000 machines would shorten their waits, but not a chain of seven rounds with tasks of 3 s.

| Option | Expected effect |
|---|---|
| Scale the total budget with the square of the VM count, not linearly | 200 VMs get 24 s instead of 120. One such night took 127 worker-seconds. It leaves the slow nights of 1,000 VMs |
| An option for the effort, which a provider lowers | Meets the p99 by construction, and gives up most of the 10% |
| Less effort on a busy cluster | Rejected: plans must not depend on the load |
| Write each better plan as it is committed | The first result is early, and the final one is not |

## How much an ordinary night may cost

A burst that shares the slots equally serves the smallest nights first by itself. A night of x worker-seconds ends when every night has had x or
its own total, so no other order of the slots helps unless it knows the totals in advance. From the run with faults:

| x, in worker-seconds | 10 | 20 | 40 | 60 | 100 | 200 |
|---|---|---|---|---|---|---|
| All nights' work up to x, in seconds of 1,000 cores | 7 | 12 | 20 | 26 | 37 | 58 |

A p99 of 30 s therefore needs 99% of the ordinary nights below about 55 worker-seconds. In that run their p99 was 345. None of the four options above was built. An effort that follows
the expected gain (809ffb06) brought that p99 to 48 and their total from 29,600 to 7,000, by a stratified sample of 670 nights.

## Overload against the peak

The leader finished 305 to 480 nights per second while 2,000 per second were offered, and 913 once the submissions had ended. We took that for a loss
under overload, and suspected the reconciliation and the watches. A second run used clients that only submit and follow, 400 one-slot workers in two
processes, and a leader on a slower host that withheld 22% of its CPU time. Its machine was saturated: 4 cores of Java and 2.2 of network tunnels and kernel.

| Offered per second | Accepted | Finished meanwhile | Finished while the backlog drained | Whole burst |
|---|---|---|---|---|
| 600 for 15 s | 470 | 305 | 480 | About 340 |
| 800 for 15 s | 465 | 310 | 540 | About 375 |
| 1,800 for 20 s | 460 | 310, with up to 11,400 open runs | Not measured | |

Neither rate falls with the offered load or with the backlog, so nothing is lost to overload. Accepting a night takes 0.9 ms of this leader and
running it 1.8 ms, which makes a capacity of 365 per second. A backlog drains faster only because its submissions are already paid for, so its rate
is no peak that the leader could sustain. Refusing submissions while a backlog exists would move that third of the work later and end the burst no sooner.
It would also hide the waiting runs from `status` and from the order of deadlines, so it was not built.

## Other findings

- **A job's time limit ignored the queue.** A round of 145 tasks was cut short after 67 s, with 33 of them never started, because its prediction
  assumes that the run has all workers. Predicting from the run's share was rejected: at midnight that is one slot, so the budgets before a deadline
  would shrink too, and load can arrive after the job. The scheduler now counts a tick only by the job's share of the slots while its tasks wait (31cc1afb).
- **The ten open nights used 5,067 worker-seconds,** so the weights and the narrowing keep them out of the way.
- **Cold clients are most of the p99 on easy nights.** The 1,008 nights need 24 worker-seconds. In a cold JVM the first result takes 3 s.
