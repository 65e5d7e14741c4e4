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

## What stood in the way

In the best trial, a night that was submitted in the first 3 s took 3 s, and one in the last 3 s took 1.0 to 1.3 s. So the leader kept up with this load, and the median was the backlog from the cold start of both sides.
The remaining profile is flat. Of the leader's samples, the compiler has 26%, decoding the problem 13%, the collector and first touches of pages 24%, and round 0 only 4%. So round 0 on the client would gain little, and was not built.
Drivers on the followers would divide the 29% of the drivers by three, but add a round trip to each commit.

The trials overstated the gain. They lacked the heaviest nights and the recorded proofs, and the [third measurement](time-breakdown.md#third-measurement-at-35306f1d) had a p50 of 7.0 s. There the doubled threads let every run start at once,
so the backlog formed in the uploads, before the order by size. Keeping 128 threads may have been better, and was not tried on that cluster.

## Permits for the steps

The questions for the same 80 cores: is the leader's cost for a run cold code or contention, and does a limit on the steps work if no permit is held during a wait?

Six worker processes replayed 98 nights of seed 8511 (72 of 200 VMs, 24 of 1,000 and 2 of 3,000), and each of five clients submitted them four times within 10 s. That is milder than midnight, and its small nights have
only 0.2 s of tasks. CPU times are the leader's in 12 s, of 96. The core-seconds that the hypervisor withheld from it are in parentheses.

| Leader, one trial each unless listed | p50 | Drivers | Optimizing compiler | Kept |
|---|---|---|---|---|
| Before | 2.7 s (1), 3.2 s (3), 5.3 s (12, under a wall-clock profiler) | 19 to 26 | 12 to 15 | |
| After an earlier burst, with warm clients too | 0.6 s (3) | 13 | 15 | The limit of any warm-up |
| Only the baseline compiler | 1.6 s (8) | 22 | 0 | No: a large run's driver needs the other |
| Lower priorities for the drivers' threads | 3.5 s (11) | 22 | 11 | No |
| 6 GiB of huge pages, touched in advance | 2.4 s (4) | 15 | 14 | No: the collector took 9 s instead of 4 |
| Four permits as in be4f0a72, ordered by size | 2.9 s (3) | 7 | 22 | |
| That, but released before a run is closed | 1.4 s (1), 1.6 s (1) | 12 | 20 | With six: four raised the p90 from 7 s to 11 and 13 |
| Two permits; eight | 9.6 s (40); 2.2 s (6) | 3; 14 | 15; 17 | No |
| Six, and one thread of the optimizing compiler | 1.7 s (3), 5.2 s (35) | 16; 8 | 8; 6 | Yes |

**The earlier limit had a defect, and we had drawn the wrong conclusion from it.** A step took its permit again after its last read, and held it while the log stored the end of the run. At 200 runs per second, those waits alone
occupied four permits. Without that, the stages of the store take 0.1 s instead of 0.3 to 0.9, and the queue forms at the permits, where small runs go first. So the uploads needed no order of their own.

`StepPermits` differs from that attempt in three more ways. A waiting step holds no thread. A permit expires after 0.25 s, so four steps of a region cannot block all others. And only a load is due later by its size, for at most 5 s:
with one due time for all steps of a run, busy old runs would have starved a new one.

Two changes came with it, and were not measured apart. A driver counted its commits three times with a round trip each, although it acts only through the log, which fences a replaced leader. And a quarter of the waiting threads
stood at the pool's lock, which was held for only a seventh of the time, so its frequent queries no longer take it.

Three alternating trials on other machines, of which the hypervisor withheld almost nothing:

| Leader | p50 | p90 | Busy core-seconds |
|---|---|---|---|
| Before | 2.04, 1.66, 1.79 s | 6.8, 6.0, 7.0 s | 77, 79, 80 |
| The permits and those two changes | 1.78, 1.33, 1.23 s | 9.7, 7.1, 6.2 s | 78, 76, 73 |
| And one thread of the optimizing compiler (kept) | 1.59, 1.19, 1.13 s | 8.9, 6.3, 5.7 s | 74, 68, 65 |
| And 1,200 replayed sample nights at the start, in 7 to 11 s | 1.41, 1.30, 1.15 s | 6.7, 6.7, 5.7 s | 71, 72, 61 |

The warm-up gained too little for the third time, and was not committed. **The cost:** a large night waits up to 5 s for its load while the leader is behind, and a master compiles a large run's hot code on one thread.

Afterwards, a load decoded its problem once for both phases, and a round of two tasks no longer switched threads to plan and merge. One thread that loads 400 nights of midnight then allocated 2.5 MB for each instead of 3.1,
and took 8.1, 8.2 and 10.0 ms in cold code instead of 11.4, 10.5 and 10.1.

## What stands in the way

On 492 real workers, the leader then kept up with 1.3 idle cores, and upload and admission took 0.7 s for the faster half instead of 2.8 to 5.9 ([time-breakdown.md](time-breakdown.md)). The three clients that kept their cores had a p50 of
2.2 to 2.4 s, of which 1.2 s were the rounds on busy, cold workers. Two clients lost 1.5 and 4.1 cores to the hypervisor, and made the p50 of all 6.0 s. A client needs 6.6 of its 8 cores for 40 nights per second, a third of that for
the compiler, whose options a library cannot choose ([client-path.md](client-path.md#a-client-with-too-few-cores)).

The bytes are not the limit: the leader's network threads take under one core, and its disk a quarter of one. So the recorded proofs stay in the rounds' state, and round 0 stays on the leader, where it takes about 1.5 ms.

`list` of 16,000 runs with one round each took 4 to 5 s on four busy cores, in which the leader computed for 0.9 s and the cold command for 6 s. The leader opens every pack of a run to find its last manifest, so long runs cost more. That was not changed.
