# Overload on the leader

## Problem

With 1,008 easy nights in 10 s and the leader's power lost at the peak, 0.2.0 proved 610 and committed nothing for 75 s. Reading the
code showed five loops in which load made more load:

1. Each run had a driver thread, a commit thread and a blocked call handler: 1,679 threads.
2. The store reported a full upload queue as lost leadership, so drivers restarted and claimed new epochs
   ([store-throughput.md](store-throughput.md)).
3. A new leader gave every run without round 0 a trial JVM, one at a time.
4. Every run had three TLS connections of its own, polled twice a second, and took a call of over 3 s for a dead leader. It then
   probed all masters and sent its 169 kB again.
5. The scheduler sorted all owners for each new job, and scanned them for each dispatch.

## Design

| Part | Choice | Alternative, not built |
|---|---|---|
| Drivers | Steps on 128 shared threads. `RoundLoop` returns its job instead of waiting for it | A bounded number of driver threads. 1,000 workers need 500 jobs at once, and long runs would hold their threads for 40 s |
| Order | Admission by level (commits / 4), then deadline. Steps are first in, first out | A priority on the steps too: under lasting overload, long runs would never get the step that closes them |
| Deadline of a queued run | One step without admission commits round 0 and closes it, 1 s plus 2 ms per queued run before the deadline | |
| Memory | 200 bytes per byte of spec, from the 3 MB per run of [many-runs.md](many-runs.md). Over the limit, a run yields at a round boundary to one of a lower level | Measuring each driver's heap, which Java cannot do cheaply |
| Trial JVM | Only for large specs, or if at most four inherited runs lack round 0. A run that stops leaders outlasts the others and is then one of few | No trial after a failover |
| Watches | Long polls of 10 s without a thread. A response waits 100 ms for further commits and carries their blobs | A stream for each client. At 2,000 runs the polls are only 200 calls per second |
| Failure detection | One connection per process and cluster, which probes the leader and cancels its calls when another master leads | |
| Definition | The client compresses the input's JSON | Dropping it: `fetch` needs the names |

The level is committed state, so a new leader orders its backlog from the catalog alone and reads no manifest.

## Measurements

Three masters of 8 cores on virtual machines, 24 or 40 worker cores, uniform nights of 1,000 VMs at 20 per host. Single runs.

| Build | Offered | Leader CPU per night | Threads |
|---|---|---|---|
| 0.2.0, from its own measurement | 100 per second | 44 ms | Up to 1,679 |
| 674ffde: all of the above, 64 driver threads | 200 per second | 10.2 ms | 220 |
| 9d291ed: the store's batch interval, 128 threads | 400 per second; 485 done while it caught up | 8.2 to 8.6 ms | 334 |

These parts were not measured one by one on machines. In the simulation (16 workers, 4,000 runs in 10 s, eight times the capacity),
admission alone takes the jobs at once from 3,843 to 79 and the p50 from 57 s to 37 s. The p99 stays at 72 s: order creates no capacity.

The profile at 200 per second: 38% drivers (16% decoding the problem for the solver and for the certificate checker, 9% round 0), 21%
network threads, 12% the store's batches, 1.4% the scheduler. 14% of all samples are futex calls, which are slow in a guest.
A night is 4 or 5 client calls, about 6 worker messages and 6 store commands. With the store's limit of 0.6 ms, 2 ms for decoding and
round 0, and 0.1 ms for each call, the limit is near 3.5 ms.

A cold leader needs 31 ms per night and manages 194 per second in its first 15 s, then 490. The optimizing compiler takes 37 s of CPU
in all. A longer warm-up of the driver was not built: a new leader still committed 350 rounds in its second second.

## A wrong guess: the leader would break first

At three times the capacity (29,000 nights in 20 s from seven client processes), the leader never had more than 940 open runs. The
clients broke. With 4,000 runs runnable at once on 8 cores, their network threads starved, calls timed out, and each run then computed a
round 0 of its own. Two of the seven had written under half of their results after 100 s. A result costs a client 80 ms, ten times the
leader's cost. `CpuPermit` lets two runs per core do that work at a time.

## A model's review

A model that wrote none of the service read all of it. It reproduced the first and the third fault, and found the others by reading. All but the fourth have a test.

| Fault | Remedy |
|---|---|
| A run's memory counted only after it was loaded, and 64 loaded at once. In the simulation 66 runs were in memory where 3 fit. A run that had passed its trial was not checked at all | A driver reserves its memory after it has read the spec and before it decodes the problem. If that fails, it is queued again with its size |
| An `Error` other than a full heap or stack was discarded by the executor. The run stayed open and admitted, past its deadline | It fails the run |
| `cancel` waited for a round 0 that a queued run never got, so the run had no result | The cancellation starts the run without an admission, and waits up to 2 s |
| Any second failure after the deadline closed a run as `failed`, even that of a commit that had begun before it | As in 0.2.0, only a load that began after the deadline does |
| `list` was one message, which fails near 90,000 runs. One deletion during the call failed it too, which retention makes certain for a long list | Pages of 256 runs by run number, which skip deleted runs. A client of 0.2.0 still gets one message |

Found sound, by reading:

- Locks are taken in the order run, driver, pool. The pool calls only the driver's methods that take no lock.
- Each path out of a step starts another, queues the driver or closes the run. A driver for a run that has closed meanwhile ends at its epoch.
- A watch is registered before its run is read, and every commit, close and loss of leadership signals it.
- Submissions are bounded in bytes. The queues of the other calls are bounded only by the clients' calls, and an expired call is still executed.

Left as it is:

- Trials run one at a time. With a heap of 16 GiB only specs above 4 MiB need one. Since 31cc1afb a trial ends at its run's deadline, or after 5 s if that is later.
- Runs that expire in the queue load without a reservation, up to 128 at once.
- While runs of level 0 wait for the limit on their number, no run of a higher level is admitted, although memory may be free.
