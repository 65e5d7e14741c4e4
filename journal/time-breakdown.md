# Where the time goes at full size

## The questions for many machines

One machine of 32 cores saturates its workers with a tenth of midnight, so it shows neither of these:

1. With 2,000 nights on about 500 machines, what decides the median night and the slowest 1%: the clients, the leader, the wait for a slot, cold
   code, or chains of rounds?
2. With one pool of 100,000 VMs, how much of the time of 400 workers does a run use, what do the others wait for, and what do they gain over 8?

[scaling.md](../docs/scaling.md#where-the-time-goes) has the method. The machines are AMD EPYC virtual machines: three masters and five clients of 8 cores, and workers of
one core. The target is 1,000 machines, and these runs had 500. All traffic passes through software tunnels, whose CPU time is the row of other processes. Every process
started 35 s before the first submission. The deadline is 300 s, and each table is one run. `check_run.py` replayed every plan: none was unsafe, lost or late.

## First measurement, at 60bb906b

### Midnight

`bench/generate-midnight --seed 6101 --clients 5`, without a fault. 1,984 nights were proven, with 137,009 moves against a bound of 94,579. Two ended with exit status 5.

2000 nights on 492 worker cores took 300.6 s. Their 100760 attempts ran for 128456 s, 94% of it on a core. Those that supplied results needed 110821 core-seconds.

| Seconds of a night | p50 | p90 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Measured | 12.16 | 32.92 | 241.75 | 294.20 |
| Limit with these rounds and tasks | 0.83 | 13.28 | 186.06 | 274.69 |
| Limit if work divided freely | 0.01 | 10.10 | 83.57 | 216.44 |

| Phase | Machines | Half, 90% and the last had finished at | Nights | Half, 90% and the last had finished at | p50 of a night | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Submission | 5 | 24.80, 25.47, 25.47 | 2000 | 11.93, 22.92, 25.47 | 6.84 | 16.06 |
| Host search | 492 | 288.06, 293.94, 299.36 | 1858 | 15.42, 25.67, 299.36 | 1.78 | 158.95 |
| Moves | 492 | 272.35, 296.19, 300.20 | 743 | 27.37, 58.66, 300.20 | 8.83 | 130.64 |
| Copy and proof check | 5 | 300.02, 300.62, 300.62 | 2000 | 18.14, 38.92, 300.62 | 0.87 | 10.20 |
| Output | 5 | 300.05, 300.63, 300.63 | 2000 | 18.16, 38.97, 300.63 | 0.06 | 0.91 |

90% had finished after 39.0 s.

| Core time | Workers, up to 90% | Workers, the tail | Busiest master, up to 90% | Clients, up to 90% |
| --- | --- | --- | --- | --- |
| Computing | 63.9% | 84.3% | 29.0% | 43.1% |
| JIT compiler | 17.2% | 2.5% | 18.3% | 15.2% |
| Garbage collector | 1.9% | 1.1% | 3.4% | 1.0% |
| Sending: RPC and TLS threads | 0.8% | 0.8% | 7.4% | 1.1% |
| Sending: kernel, other processes | 1.4% | 2.2% | 8.4% | 0.9% |
| Disk | 0.1% | 0.0% | 0.8% | 2.0% |
| Withheld by the hypervisor | 1.2% | 1.9% | 4.9% | 8.6% |
| This measurement | 0.1% | 0.1% | 0.2% | 0.3% |
| Waiting | 13.4% | 7.0% | 27.7% | 28.0% |

| Share of the slot time waiting for | Up to 90% | The tail |
| --- | --- | --- |
| An input | 0.3% | 0.5% |
| The scheduler, or a proof check's task | 13.9% | 3.5% |
| Other tasks of the round | 0.5% | 6.7% |
| A driver | 0.1% | 0.1% |
| A client, or a submission | 8.1% | 0.9% |

| Mean seconds on the critical path | Fastest half | To 90% | To 99% | Slowest 1% |
| --- | --- | --- | --- | --- |
| The last task's work | 0.69 | 1.67 | 13.13 | 159.81 |
| A slower machine | 0.04 | 0.13 | 1.04 | 13.34 |
| Waiting for a slot | 0.54 | 4.92 | 39.50 | 104.29 |
| Fault or duplicate | 0.00 | 0.01 | 0.24 | 2.09 |
| Inputs, results, combining | 0.14 | 0.10 | 0.33 | 1.03 |
| Driver | 0.35 | 0.56 | 1.59 | 1.25 |
| Upload, admission, round 0 | 5.09 | 9.69 | 5.81 | 5.48 |
| Client | 2.03 | 1.48 | 5.45 | 2.02 |

A worker's time per work unit, relative to the median, at p1, p10, p90 and p99: 0.75, 0.86, 1.22, 1.61.

| Kind of task | Attempts | Worker-seconds | Without a used result | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `bound_tree` | 44625 | 22623 | 339 | 0.10 | 5.40 |
| `migration_proof` | 4961 | 19145 | 2232 | 1.73 | 23.70 |
| `migration_shard` | 1494 | 17838 | 3791 | 8.39 | 42.14 |
| `root_lp` | 11571 | 16584 | 460 | 1.35 | 3.79 |
| `recombination` | 6293 | 11970 | 1079 | 1.31 | 7.70 |
| `count_prover` | 5006 | 7317 | 34 | 1.40 | 4.28 |
| `migration_auction` | 2471 | 5321 | 332 | 1.38 | 10.17 |
| `shards` | 9103 | 5267 | 239 | 0.51 | 1.76 |
| `opening` | 3921 | 4792 | 348 | 0.72 | 5.35 |
| `main_tree` | 2274 | 4116 | 826 | 1.57 | 7.83 |

| Night | Seconds | Worker-seconds | Rounds: hosts, moves | Gap | Main causes, in seconds |
| --- | --- | --- | --- | --- | --- |
| `analytics-n1000-13` | 294.2 | 1310 | 35, 3 | 1 | The last task's work 194; Waiting for a slot 75; A slower machine 12 |
| `analytics-n1000-11` | 294.2 | 2778 | 26, 3 | 1 | The last task's work 139; Waiting for a slot 132; A slower machine 13 |
| `analytics-n1000-03` | 294.1 | 1292 | 32, 2 | 1 | The last task's work 181; Waiting for a slot 83; A slower machine 17 |
| `analytics-n200-35` | 294.0 | 1159 | 99, 1 | 1 | The last task's work 189; Waiting for a slot 84; A slower machine 13 |
| `analytics-n1000-04` | 293.9 | 1364 | 36, 3 | 1 | The last task's work 189; Waiting for a slot 78; A slower machine 15 |
| `database-replicas-n200-12` | 293.8 | 1204 | 92, 1 | 1 | The last task's work 195; Waiting for a slot 73; A slower machine 14 |
| `analytics-n200-44` | 293.7 | 1579 | 101, 1 | 1 | The last task's work 170; Waiting for a slot 99; Upload, admission, round 0 11 |
| `analytics-n200-21` | 293.6 | 1438 | 122, 1 | 1 | The last task's work 180; Waiting for a slot 87; Upload, admission, round 0 12 |
| `analytics-n200-45` | 293.3 | 1575 | 106, 1 | 1 | The last task's work 167; Waiting for a slot 100; Upload, admission, round 0 10 |
| `services-equal-n200-22` | 292.3 | 1248 | 46, 0 | 1 | The last task's work 186; Waiting for a slot 87; Upload, admission, round 0 7 |
| `database-neighbors-n200-32` | 292.3 | 1243 | 39, 0 | 1 | The last task's work 185; Waiting for a slot 89; Fault or duplicate 7 |
| `services-equal-n3000-01` | 291.9 | 1897 | 8, 10 | 1 | The last task's work 207; Waiting for a slot 72; A slower machine 8 |
| `services-equal-n1000-14` | 291.6 | 2558 | 21, 2 | 1 | Waiting for a slot 172; The last task's work 105; A slower machine 8 |
| `dedicated-resident-n10000-01` | 290.6 | 4783 | 7, 9 | 1 | The last task's work 133; Waiting for a slot 121; A slower machine 26 |
| `dedicated-resident-n10000-00` | 290.6 | 5140 | 9, 7 | 0 | The last task's work 137; Waiting for a slot 120; A slower machine 21 |
| `analytics-n3000-00` | 287.9 | 2300 | 5, 8 | 0 | The last task's work 198; Waiting for a slot 59; A slower machine 19 |
| `database-replicas-n10000-00` | 287.5 | 6213 | 7, 8 | 2 | The last task's work 151; Waiting for a slot 88; A slower machine 33 |
| `services-equal-n1000-03` | 280.0 | 23271 | 23, 2 | 1 | Waiting for a slot 234; The last task's work 30; A slower machine 6 |
| `database-replicas-n10000-01` | 278.1 | 6248 | 7, 5 | 0 | The last task's work 155; Waiting for a slot 95; A slower machine 18 |
| `series-large-n10000-01` | 258.1 | 2908 | 5, 6 | 0 | Waiting for a slot 137; The last task's work 104; A slower machine 7 |

- **The slowest 1% is work.** The workers are saturated from the sixth second to the deadline, and the p99 is 1.3 times the limit of these tasks. So no coordination
  can reach 30 s. Two shapes of 1,000 VMs use 64,000 worker-seconds, and the ten nights of 10,000 VMs use 24,000 for their moves.
- **The median night is 15 times its limit.** It waits 6.8 s for its first round. All nights were submitted after 10 s, but only 779 had started, and the last
  started after 25 s. From second 5 to 20, the leader and most clients have less than one idle core of eight.
- **Cold code is the largest cost beside the search.** From second 5 to 10, the JIT compiler has 36% of the workers' cores, although each worker has finished its warm-up,
  and an `opening` takes 3.2 ns for a work unit where the warm kinds take 1.4. It also has a quarter of the leader and of the clients.
- **We had guessed wrong about the leader.** Its mean over a whole midnight is 15%, which hides that it is saturated in the only 20 s that matter to most nights.

### One pool of 100,000 VMs

`analytics-t1` of `bench/generate --suite region --vms 100000 --seed 11`. The time starts after the input was read.

| Workers | Incumbent | Bound | Delivered hosts | Moves | Their bound | Worker-seconds | Exit status |
|---|---|---|---|---|---|---|---|
| 8 | 20,883 | 20,655 | 20,958 | 54,840 | 9,679 | 1,486 | 0 |
| 400 | 20,863, and 20,883 after 75 s | 20,655 | 20,986 | 61,952 | 9,595 | 42,535 | 5 |

1 nights on 400 worker cores took 280.8 s. Their 17967 attempts ran for 42494 s, 92% of it on a core. Those that supplied results needed 37982 core-seconds.

| Seconds of a night | p50 | p90 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Measured | 280.82 | 280.82 | 280.82 | 280.82 |
| Limit with these rounds and tasks | 171.12 | 171.12 | 171.12 | 171.12 |
| Limit if work divided freely | 94.95 | 94.95 | 94.95 | 94.95 |

| Phase | Machines | Half, 90% and the last had finished at | Nights | Half, 90% and the last had finished at | p50 of a night | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Submission | 1 | 11.41, 11.41, 11.41 | 1 | 11.41, 11.41, 11.41 | 11.41 | 11.41 |
| Host search | 400 | 223.45, 223.88, 224.20 | 1 | 224.27, 224.27, 224.27 | 212.86 | 212.86 |
| Moves | 359 | 247.56, 250.29, 254.03 | 1 | 260.05, 260.05, 260.05 | 35.77 | 35.77 |
| Copy and proof check | 1 | 271.68, 271.68, 271.68 | 1 | 271.68, 271.68, 271.68 | 11.63 | 11.63 |
| Output | 1 | 280.82, 280.82, 280.82 | 1 | 280.82, 280.82, 280.82 | 9.14 | 9.14 |

90% had finished after 249.9 s.

| Core time | Workers, up to 90% | Workers, the tail | Busiest master, up to 90% | Clients, up to 90% |
| --- | --- | --- | --- | --- |
| Computing | 38.7% | 1.0% | 3.2% | 0.4% |
| JIT compiler | 1.7% | 0.1% | 1.5% | 0.4% |
| Garbage collector | 1.0% | 0.0% | 0.3% | 0.0% |
| Sending: RPC and TLS threads | 0.5% | 0.3% | 2.6% | 0.1% |
| Sending: kernel, other processes | 1.1% | 0.9% | 6.8% | 0.2% |
| Disk | 0.0% | 0.0% | 0.0% | 0.0% |
| Withheld by the hypervisor | 1.6% | 1.6% | 19.6% | 0.5% |
| This measurement | 0.1% | 0.1% | 0.1% | 0.0% |
| Waiting | 55.3% | 96.0% | 65.8% | 98.3% |

| Share of the slot time waiting for | Up to 90% | The tail |
| --- | --- | --- |
| An input | 0.0% | 0.0% |
| The scheduler, or a proof check's task | 1.4% | 0.0% |
| Other tasks of the round | 40.6% | 12.7% |
| A driver | 10.9% | 19.5% |
| A client, or a submission | 4.6% | 67.2% |

| Mean seconds on the critical path | All |
| --- | --- |
| The last task's work | 131.52 |
| A slower machine | 15.86 |
| Waiting for a slot | 0.22 |
| Fault or duplicate | 64.40 |
| Inputs, results, combining | 3.24 |
| Driver | 33.39 |
| Upload, admission, round 0 | 8.76 |
| Client | 23.41 |

A worker's time per work unit, relative to the median, at p1, p10, p90 and p99: 0.72, 0.86, 1.20, 1.50.

| Kind of task | Attempts | Worker-seconds | Without a used result | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `shards` | 17355 | 38755 | 830 | 1.27 | 11.42 |
| `migration_shard` | 526 | 3514 | 131 | 6.83 | 13.42 |
| `class_bound` | 86 | 224 | 27 | 1.14 | 8.19 |

- **The workers mostly wait for each other.** Every round has one task for each slot, and lasts twice as long as its median task. No worker failed: the 64 s of
  "fault or duplicate" are duplicates that started late and still won.
- **The moves had two rounds,** so the delivered plan is that of round 3, and the other 39 rounds of the host search gained nothing.
- **A fifth of the time is serial:** 11 s before round 1, 33 s in the driver and 21 s after the last round.

## The leader in the first 20 s

The question for a smaller cluster, of 320 worker cores: how many nights per second does a leader of 8 cores start, and which of a warm-up, a larger initial heap and
another compiler setting raises that? One machine cannot offer 200 nights per second, which take about 40 cores of clients and 300 of workers.

Each trial submitted the 200 nights of seed 6102 ten times within 10 s, from five clients, with the new [order of runs](run-order.md). All processes were 32 s old. The CPU seconds are the leader's
in the first 12 s, of 96. Each row is one trial, and the hypervisor withheld up to half of one machine's time, so the rows differ more by that than by their settings.

| Masters | Runs started after 12 s | p50 | Drivers | For each run | Optimizing compiler | Collector | Idle |
|---|---|---|---|---|---|---|---|
| Unchanged | 1,439 | 7.6 s | 16.4 | 11.4 ms | 20.6 | 2.4 | 30 |
| Drivers warmed up on sample nights, for 45 CPU seconds | 1,719 | 5.0 s | 19.4 | 11.3 ms | 14.1 | 2.4 | 22 |
| That and `-Xms8g`, two trials | 1,262; 1,927 | 8.5 s; 3.8 s | 14.0; 20.5 | 11.1; 10.6 ms | 22.1; 15.9 | 3.6; 7.6 | 26; 18 |
| Only the baseline compiler, and `-Xms8g` | 1,554 | 6.0 s | 16.3 | 10.5 ms | 0 | 4.0 | 37 |

None is kept, and the commit "Remove the driver's warm-up" deletes the warm-up. We had blamed cold code for the drivers' time, but it is the same with the baseline compiler alone. In a profile, 30% of it and 64% of the
collector's are first touches of heap pages, which cost more in these virtual machines, so a larger heap makes it worse. The rest is flat: decoding the problem three times 21%, round 0 18%, and combining the LP
solutions of round 1 17%. In every trial the leader had idle cores and the clients had hardly any, so they set the rate.

Two changes came from it. A round that proves the optimum no longer combines its LP solutions, which nothing read. And a round for moves waited for the previous commit, only to read its plans back from the store. It now takes them from memory, and starts during that commit, as a round of the search does.

## Second measurement

The questions: what do the changes since the first one gain on the same 492 workers, what do 1,000 machines add, and what do the faults cost?
