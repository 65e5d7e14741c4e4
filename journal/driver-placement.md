# Where drivers run

## Problem

The leader of 0.2.0 spent 44 ms on an easy night, and 400 nights per second would need 18 cores. The guess was that its drivers had to
move to other processes.

## Options

Commit 9d291ed, "Try drivers that the leader leases to its followers", has both; 18f21ca removes the second. The leader admits a run and
leases it in one call, whose end is the end of the lease. The follower's driver claims an epoch, commits and submits jobs by calls to the
leader, so the fencing is unchanged.

Seven clients offered 400 easy nights per second to three masters and 40 worker cores, all on 8-core virtual machines. One run each, after
a cold start, with different machines as the leader.

| | On the leader | Leased to the two followers |
|---|---|---|
| Nights per second after 45 s, while submissions arrive | 483 | 304 to 311 |
| Leader CPU per night then | 8.2 to 8.6 ms | 10.7 to 12.2 ms |
| While a backlog drains without submissions | Not measured | 459 per second, 7.6 ms |
| CPU of the other masters per night | 3 to 4 ms each | 6 to 7 ms each |
| Leader's threads; peak resident memory | 334; 4.5 GB | 463; 1.9 GB |
| p50 and p99 at one client, cold start included | 3.6 s, 11 s | 21 s, 27 s |
| Additional code | | About 600 lines |

The guess was wrong. Once the store and the calls were cheap, a driver was 38% of the leader's time, about 3.5 ms. Leasing replaces that
with seven more calls per night, each with its copies, hashes and thread switches. The longer life of each run also makes the limit on new
runs bind, so part of the lower rate could be tuned away; the CPU time could not.

## The other arguments for leasing

- **Outliving a failover.** The prototype does not: the scheduler is on the leader, so the running job is lost anyway, and a restart
  costs a driver only its 3.5 ms. A new leader had committed for 2,000 open runs 2 to 3 s after the fault.
- **Isolation.** A follower that runs out of heap costs the quorum its margin, so it would need the trial JVM and the watchdog too.
  Only drivers on workers would replace them. That variant was not built. It makes the same calls to the leader, and at midnight each of
  1,000 workers would run two drivers in interpreted code, at the 31 ms or more of a cold leader, beside a task on its one core.

Drivers stay on the leader. Leasing would pay if a driver cost several times its calls, as for many runs with merges of hundreds of tasks.
