# The cost of a night in the replicated store

## Problem

A provider sends 400 easy nights per second, and the whole leader has 10 ms of CPU for each. `StoreBenchmark` (41be32a) makes only
the store's calls of such a night: create, claim, three commits with their blobs, close, five confirmed reads and 13 blob reads. The
store of 0.2.0 managed 148 nights per second at 24 ms each with 16 callers. With 256 callers it failed 789 calls in 12 s with
`NotLeaderException`, "16 uploads pending", and each of those restarted a driver.

All figures are from three processes with TLS on one virtual disk. CPU is the leader's whole process, with its compiler and
collector, after 14 to 30 s of warm-up. They are single runs on an otherwise idle 32-core AMD EPYC guest unless marked *busy*.
Repeats differed by up to 15%.

## Counts and the limit

| Per night, on the leader | 0.2.0 | Now, at 400 nights/s |
|---|---|---|
| Commands, log entries | 7, 7 | 6, 0.28 |
| Packs, files created | 7, 7 and a directory | 4, 0.01 |
| fsyncs (`perf stat`, busy) | about 15 | 0.3 |
| Calls to the two followers, from the code and the batch counts | 14 uploads, up to 14 appends, 20 probes | About 0.5, 0.6, 0.25 |
| Context switches (busy) | About 230 | 21 |
| Bytes stored, and sent to each follower | 188 kB | The same |

Of those bytes, 169 kB are the run's definition. The work that cannot be shared, from estimated unit costs: each byte is hashed twice,
copied into the page cache and encrypted twice (about 0.6 ms, or 0.15 ms with a definition of 20 kB), and a blocking caller sleeps 15
times, at about 30 µs each in a guest. So the limit is near 1.1 ms, or 0.6 ms. The link is the tighter one: 400 such nights per second send 150 MB/s.

## Result

| Load | Definition | Nights/s | CPU per night | Night, p50 |
|---|---|---|---|---|
| 0.2.0, 16 callers | 169 kB | 148 | 24 ms | 102 ms |
| 400 per second | 169 kB | 401 | 4.9 ms | 135 ms |
| 400 per second | 20 kB | 400 | 2.5 ms | 98 ms |
| 1,000 per second | 20 kB | 1,000 | 2.3 ms | 66 ms |
| 512 callers | 169 kB | 757 | 4.1 ms | 539 ms |
| 512 callers | 20 kB | 1,775 on a contended host; 2,405 before e5802d0 | 2.3 ms; 2.0 ms | 295 ms; 215 ms |
| 64 callers | 20 kB | 639 | 3.5 ms | 98 ms |
| One caller: 0.2.0, now | 169 kB | 11, 15 | | 88 ms, 64 ms |

At 757 nights per second the three masters write 430 MB/s to one disk, which is probably the limit there. A profile at 400 per
second is flat, and its largest entries are the kernel's thread switches. A log entry passes six threads of Ratis and costs 2 to 3 ms.

## What each change gains by itself

Commit 969a1fb has the switches. Each row removes one thing from 7217156, which spaced batches by 5 ms, at 400 nights per second.

| Variant | CPU per night | Entries | Night, p50 |
|---|---|---|---|
| All changes, beside 2,000 open runs | 6.1 ms | 0.43 | 100 ms |
| One upload and fsync per pack | 10.5 ms, and only 308 nights/s | 0.58 | 821 ms |
| One log entry per command | 7.2 ms | 6.0 | 82 ms |
| One confirmation per read, from one follower | 5.8 ms | 0.44 | 66 ms |
| `putBlobs` apart from `commitRound` | 5.3 ms | 0.44 | 98 ms |
| No claim and no close at all | 4.8 ms | 0.44 | 71 ms |
| No interval between batches | 6.8 ms | 0.86 | 49 ms |
| An interval of 10 ms | 3.9 ms | 0.23 | 123 ms |
| A definition of 20 kB | 3.7 ms | 0.44 | 73 ms |

The first row is probably high, since two variants that do more work measured less. Packs were the problem. We had expected the
log entries to be, but Ratis already shares fsyncs and appends among them. Shared confirmations and the combined commit gain nothing
measurable at this rate; they stay because they bound the calls under overload, and because a remote driver needs one call.

Batches alone are not enough: on a fast network they stay small, and a batch costs as much as dozens of requests. A fixed interval
delays a few callers and caps a pool of 64 threads. The interval is now 1 ms per request of the last batch, at most 10 ms, and ends early at 24
requests. That took 3.7 ms to 2.5 ms, with a longer warm-up too.

## Not built

| Idea | Why not |
|---|---|
| Create-and-claim, the last commit with the close, epochs from the term | The row without claim and close bounds their gain: no entry, about 30 ms of latency, and CPU within the noise. After a failover, 2,000 claims and commits take 0.5 s together |
| Small packs inside the log | Saves one round trip per commit. But every byte is written twice, a snapshot is due every few seconds at 75 MB/s, and the log of a full follower would take the space that is reserved for deletions |
| Reads under a leader lease | It needs clocks that run, and a paused virtual machine's does not. Confirmations cost about 0.2 ms per night. `peekRun` serves readers that accept an earlier state |
| A cache of fresh blobs | Callers take 28% of the profile, mostly in switches and hashes. We estimate their file reads at 0.25 ms |
| Compression | The client can do it once, before three transfers |

## Segments

The packs of all runs are appended to files of 16 MiB, so one fsync covers a batch. What that costs:

- Deletion is compaction. Every segment with a removed pack is rewritten, about one per second and the cheapest first, so that deleted
  data does not stay on the disk. A threshold would write less and keep it for good.
- The locations are in memory, an estimated 300 bytes per pack, and a start reads every header. It listed every run's directory before.
- One damaged header must not hide the packs behind it, so a header has a marker and a checksum, and the reader searches for the next.
- A segment is opened for each write and its length is checked. With an open descriptor, writes to a deleted file would be acknowledged.
- A torn copy from a compaction must not replace the original, so a second copy is read at the start before it counts.

The first version trusted its table of locations after a storage failure, and a master whose segments had vanished declared itself
caught up. `leaderThatCannotWriteGivesWayToAnother` found that.

Pack files of format 1 are read where they are, which needs no migration and no free space.

## Work that grew with the number of runs

| Was | Is |
|---|---|
| Each lookup by id and each creation scanned all runs | Indexes by id, of the open runs, and by the time of closing |
| Each master compared all runs with its disk every second | Only the runs that changed or got a pack |
| A snapshot was written between two entries | In the background, and after at least one entry per 16 runs |
| The run number was the log index of a first command | The term and a counter. Each entry carries the lowest number that may still be created, below which unknown packs are garbage |

## Overload

No call has a timeout any more: it waits while the term lasts. Each follower has its own queue of 64 MiB, and fetches what overflows
it by itself. If both refuse, the caller retries with jitter.

Ratis sends no heartbeat while it waits for a follower's fsync, and steps down after 1.2 s without a reply. The transport now counts a
follower that answers probes as having replied. A longer grace for silent followers was rejected: a leader that is cut off would keep its workers that much longer.

Waiting callers first checked their term every 100 ms. With 2,000 of them and all three masters on three busy cores, no night finished
in the measured 6 s. At one check per second, and with the smaller definition, 645 per second did. With one follower stopped for 7 s and then the other for 6 s, 400 nights per
second went on without an error, at a p99 of 176 ms (busy).

| Leader's fault, with 2,000 open runs | New leader | First commit | A commit in every run |
|---|---|---|---|
| Silent, at 400 nights/s | 1.1 s | 1.3 s | 1.7 s |
| Killed, at 400 nights/s | 1.6 s | 1.8 s | 2.2 s |
| Killed, saturated, an estimated 60,000 stored runs | 1.5 s | 1.7 s | 2.1 s |
| Silent, saturated on a contended host, an estimated 70,000 stored runs | 1.4 s | 1.9 s | 2.8 s |

The new leader had never led. Most of the time is the election timeout, whose worst case is 2.4 s, and a split vote adds about 1 s.

## Upgrades

A master of 0.2.0 would skip an entry with a batch without an error, and diverge. Raft requests therefore moved to another field of their
envelope, so it fails them. New followers still serve an old leader, and the documented rolling upgrade from 0.2.0 passed with real processes.

## A model's review

A model that wrote none of the store read all of it, and found no way to lose a confirmed commit within the failure model. It closed two gaps:

- The entries of a failed write stayed in their segment, and only the last segment is synced at a start. A restart could read them from the
  page cache, prefer them to the originals of a compaction, and delete those. A failed write is now truncated. That was checked once under `ulimit -f`, and has no test.
- After a second restart the torn segment is no longer the last, and recovery accepted any pack whose first byte existed. It now checks the
  length. A hole inside such a pack is still left to the scrub; this master never acknowledged it.

Found sound, by reading:

- A segment's directory entry is synced before its first write, and a copy before its original is deleted. A deletion that a power loss undoes only brings back garbage.
- A read's probes leave after it began, and are compared with the oldest term of their batch. Any later leader needed the vote of this master or of the one that answers, also during an exclusion.
- The floor of the run numbers never passes a creation that can still be applied, and a late one is rejected. A log of format 1 replays to the same runs.
- A repeated creation, commit, close or deletion changes nothing, and a repeated claim only takes a later epoch.

The fault tests had become weaker in one point: they counted segment headers where they had counted complete pack files, so a torn pack or
a second copy counted too. They now check every byte, and that the packs are distinct. The other replaced assertions are as strict as before, except that
an error can name only the segment of a damaged pack.

Left as it is: a master that catches up fetches 64 packs at once whatever their size, which matters only for many definitions near the limit.
