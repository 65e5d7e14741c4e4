# A night's path through the client

## Problem

Once the [order of runs](run-order.md) was fixed, the median night spent 0.6 s in its round and 1.5 s around it, and the clients of a large
midnight had no idle core. One client also finished fewer easy nights per second than with 0.7.0, which we blamed on its file operations.

## Where the time goes

A cold JVM with its default options submitted 302 one-round nights of midnight in 30 s. From a profile on a busy machine, for each night:

| Step | CPU ms | Allocated MB |
|---|---|---|
| The JIT compiler | 150 | |
| Proving the bounds again, nearly all for moves. Half of it is the search for the steps | 61 | 39 |
| Creating the definition and the directory | 11 | 3 |
| Submitting, and copying and auditing the rounds | 11 | 2 |
| Checking the plan and building the result | 10 | 6 |
| The report and the result files | 10 | 3 |
| Network threads and the collector | 11 | |

So 400 nights take 13 s of 8 cores, and would take 6 s without the compiler. A night had 40 fsyncs, against 35 with 0.7.0, and the disk does about 5,500
each second. That allows 140 nights per second, and the client's Java code about 800 on 32 cores.

## Wrong guess

With the output directories in memory, a burst of 1,500 easy nights was still slower than with 0.7.0: 65 to 82 per second against 84 to 90. Thread dumps showed why.
For 4 s, all 1,500 threads parsed the same private key in cold code. The connection then missed the 4 s that a new run waits for its leader, so
every run built a provisional definition, wrote it, and built and wrote it again. The disk does matter for the variance: on ext4 the same burst gave 30 to 74 per second, with up to three times the system time.

## Changes

| Change | Gain by itself |
|---|---|
| Credentials are parsed once for each version of their files, and a run's three threads come from a pool | 89 and 94 nights per second in that burst, from 57 to 74 in most earlier runs. Not measured apart |
| The definition is built once, before the leader is asked. Few threads then reach the cold code at once | See below. The first connection had still taken 5 s beside 1,500 threads |
| Permits go to the earliest deadline plus 10 ms for each VM, not in arrival order | Not measured by itself. Each run had queued five times, so no result of a burst was early |
| Five fewer fsyncs: none for an empty `rounds.jsonl` or its first lines, and one for two directory entries | Not measured by itself |
| Half of the cores check proofs, the smallest first | With a client on 4 cores, the p50 of 200 nights was 2.2, 2.7 and 3.2 s against 4.0, 3.2 and 3.1 s |
| A proof check starts its batch job after 0.1 s for each running check | Not measured. Such jobs had taken about a tenth of the slots at the peak of a large midnight |

## Result

One cold client submitted 4,000 easy nights at once to three masters and 8 workers on 32 quiet cores. In three alternating runs, 5da9bdcb finished
139, 153 and 139 per second, against 86, 78 and 90 with 0.7.0. The p50 was 19 to 22 s against 43 to 49 s. That is about the disk's limit for these fsyncs.

The listener got the first executable plan of twelve steady nights of 2,000 VMs after 1.8 to 5.1 s, with a median of 2.8 s, on a running cluster of
26 workers (seed 6177, one run). Eight were within 3 s, and the slowest was the client's first. All came from round 1.

## What stands in the way

The compiler. A library cannot choose its JVM's options, and the benchmark keeps the defaults. One run each, of 200 nights for 15 s on a quiet machine:

| The client's options | Its CPU seconds | p50 |
|---|---|---|
| None | 75 | 3.4 s |
| The launcher's higher thresholds, and less inlining | 62 | 3.2 s |
| Only the baseline compiler, as `solve` has for a small file | 48 | 2.4 s |

Next are the proofs of the bounds on moves. If a worker stored its steps, the client would save the search, and the compilation of the count trees.
That was not built. Nor was writing round 0 together with round 1, which saves four fsyncs when the client is behind.

## Recorded trees in a burst

Once workers recorded the steps, the proofs of 184 nights took 3 s of the client's CPU time instead of 70 when the nights were spread over minutes. In a burst they took 15 s instead of 310, and decoding the records 8 s more: threads that run the same code
before it is optimized write to the same profile counters. The decoding ran without a permit, and a check ranked by its items, although a night of 200 VMs can have a record of megabytes.
Both steps now take a `ProofPermit` that also ranks by the size of the record. The run's threads and the checks then took 29 s instead of 36, in one run each on a busy machine.
On a quiet one, with the 200 nights of seed 6102, 24 workers and a client on 4 cores, the p50 was 1.9, 2.1 and 2.8 s with it, and 2.1, 2.3 and 3.5 s without. That is within the noise.

## A short deadline in a cold process

The fault check found results of 3 s deadlines up to 1.9 s late. A new JVM that solves one night of 1,000 VMs through the API reproduces that, at a load average of about 55 on 32 cores.

| Change, in order | Result on disk, against the earlier build in alternating runs |
|---|---|
| The connection and the warm-up of the writers start before the definition is built | 2.5 to 3.5 s against 2.9 to 4.4 s |
| The wait for the leader leaves three times the time that the definition took | 2.6 to 4.1 s against 2.9 to 4.3 s: no gain by itself |
| The leader's monitor opens its channels outside its lock, and a fallback plan without time takes 0.1 s instead of 0.5 | 2.5 to 3.003 s against 2.8 to 4.2 s. One of six was late instead of five |

We had taken the delay for the cost of cold code alone. A wall-clock profile showed the run's own thread blocked for 1.2 s in `isConnecting`, which "makes no call": the monitor held its lock while it loaded the TLS library.
The cold path still needs about 1.2 s of one core, so a 3 s deadline can be missed where a thread gets less than half of one.

## A client with too few cores

Once [the leader kept up](leader-burst.md#permits-for-the-steps), the clients that lost cores to the hypervisor decided the median, and their nights waited for permits. Of a client's CPU time at full size, the compiler has 33%,
the proof checks 21% and the run's own threads 27%.

| Change | Measurement | Kept |
|---|---|---|
| The verifier sets up each host's tree with loops instead of streams. That had been half of a replay | 2.4, 2.1 and 3.1 s for 190 stored nights in a new JVM, against 3.4, 4.2 and 4.2 s. The p50 of a burst on clients of 5 cores does not show it: 5.6 and 3.6 s against 3.9 and 5.3 s, with up to half of the leader's time withheld | Yes |
| Eight directories may be created for the permit of one step, since that is mostly nine fsyncs in a row | The p50 was 7.1 and 7.7 s against 5.6 and 3.6 s on 5 cores, and 4.4 and 4.0 s against 2.7 and 2.5 s with a disk of 4,000 operations per second | No |

The second was a wrong guess from the few runnable holders of permits. It only started more runs at once, and each of them ended later.
