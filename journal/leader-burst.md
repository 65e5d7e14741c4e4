# The leader in a burst of new runs

## The question for a cluster of 80 cores

On fresh virtual machines, the kernel takes a third of a cold leader's cores, and one machine with other users shows neither that nor the waits at 200 runs per second.
Which of a smaller heap, another compiler setting, an order by size and a limit on the running steps lets a cold leader of 8 cores start the median night at once?

## Problem

At the [second measurement](time-breakdown.md), the median night waited 5.4 s for its first round. We had read that as a lack of CPU time. The leader's log shows three limits in turn:

| Seconds | Limit | Evidence |
|---|---|---|
| 0 to 2 | The clients' cold code | The first submission arrived after 2 s, so the leader began with a backlog of 400 runs |
| 2 to 13 | The leader's cores | Under one idle core. The drivers needed 24 ms for a run, and the kernel 2.5 cores, mostly for first touches of heap pages, which cost 3.3 s for each GiB there |
| 13 to 20 | The memory for drivers, by our arithmetic | Two idle cores and under 20 loading runs, while 300 large runs that waited for slots had reserved about all 4 GiB |

Under each of the last two, runs were admitted in the order of their deadlines. So a night of 200 VMs waited for those of 1,000 to 10,000 that had arrived before it.

## Method

Real workers for 200 runs per second need 500 cores. So one worker process with 492 slots replayed stored task results, and slept 1.5 ns for each work unit. Three masters and five clients had 8 cores each,
and each client submitted the same 380 nights of seed 6101 within 10 s, in its own order. The 20 that need over 40 worker-seconds were left out. All processes were new in each trial.
Except in the first row, the clients skipped the proofs of the bounds on moves, which workers did not record yet. The hypervisor withheld up to 55 of the leader's 96 core-seconds in the first 12 s, so each trial has that figure in parentheses.

## Options

| Leader | p50 of each trial | The drivers' CPU time for each run | Kept |
|---|---|---|---|
| Before | 8.9 s (8) | 19 ms | |
| Less work, and small runs first | 3.9 s (2) | 13 ms | Yes |
| That with 256 driver threads instead of 128, less inlining and huge pages | 3.2 s (2), 3.7 s (1), 3.8 s (3), over 14 s (18) | 8 to 10 ms; 18 in the last | The threads |
| With 512 threads and the default options | 3.4 s (3), 3.5 s (17) | 12 ms | |
| 256 threads, after 6,000 replayed sample nights | 2.7 s (4), 4.6 s (23), 4.7 s (8) | 7 to 10 ms | No |
| 256 threads, one thread of the optimizing compiler, a young generation of 256 MiB | 4.0 s (7), 4.8 s (8), 8.8 s (3) | 11 to 17 ms | No |
| At most 4 or 8 steps compute at once (be4f0a72), with 128 threads | 4.6 s (0), 5.0 s (14) | 7 to 9 ms | No |
| That with 512 threads | 4.5 s (5), 4.9 s (0) | 10 ms | No |
| That with only the baseline compiler, and 128 or 512 threads | 3.3 s (14), 4.0 s (20), 4.6 s (5) | 8 to 14 ms | No |
| 4 steps, 128 threads, and 3 GiB of heap touched in advance | 4.5 s (9) | 6 ms | No |

- **Less work.** A quarter of the drivers' time decoded and encoded the columns of the relaxation for moves, about five times in each round, although only tasks read them. They are now opaque bytes.
  The volume bound had made three `BigInteger`s for each item and resource. This and the order were not measured apart.
- **Small runs first.** A run ranks as if its deadline were later by up to half of its remaining time, in proportion to its memory. Runs of one size keep the order of their deadlines.
- **Threads.** A cold leader needs about half a second for the reads and writes of a new run, and a thread waits for each. The gain of 256 is within the noise; the submissions then wait instead of the drivers.
- **The limit on steps was our main guess, and wrong.** It halves the drivers' CPU time, because threads that run unoptimized code write to the same profile counters. But the holder of a permit still waits for
  a core, so the leader started fewer runs while a quarter of its cores were idle.
- **The warm-up** saves a quarter of the drivers' time, which is 5% of the machine, for 20 s of a core and the compiler on every master. That is the result of [the first attempt](time-breakdown.md#the-leader-in-the-first-20-s) again.

## What stands in the way

In the best trial, a night that was submitted in the first 3 s took 3 s, and one in the last 3 s took 1.0 to 1.3 s. So the leader kept up with this load, and the median was the backlog from the cold start of both sides.
The remaining profile is flat. Of the leader's samples, the compiler has 26%, decoding the problem 13%, the collector and first touches of pages 24%, and round 0 only 4%. So round 0 on the client would gain little, and was not built.
Drivers on the followers would divide the 29% of the drivers by three, but add a round trip to each commit.

The trials overstated the gain. They lacked the heaviest nights and the recorded proofs, and the [third measurement](time-breakdown.md#third-measurement-at-35306f1d) had a p50 of 7.0 s. There the doubled threads let every run start at once,
so the backlog formed in the uploads, before the order by size. Keeping 128 threads may have been better, and was not tried on that cluster.
