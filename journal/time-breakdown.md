# Where the time goes at full size

## The questions for many machines

One machine of 32 cores saturates its workers with a tenth of midnight, so it shows neither of these:

1. With 2,000 nights on about 500 machines, what decides the median night and the slowest 1%: the clients, the leader, the wait for a slot, cold
   code, or chains of rounds?
2. With one pool of 100,000 VMs, how much of the time of 400 workers does a run use, what do the others wait for, and what do they gain over 8?

[benchmarking.md](../docs/benchmarking.md#where-the-time-goes) has the method. The machines are AMD EPYC virtual machines: three masters and five clients of 8 cores, and workers of
one core. The target is 1,000 machines, but no more than 500 were available. All traffic passes through software tunnels, whose CPU time is the row of other processes. Every process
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
solutions of round 1 17%. In every trial the leader had idle cores and the clients had hardly any, so we took them for the limit. The second measurement
shows that this held only for that load and those clients.

Two changes came from it. A round that proves the optimum no longer combines its LP solutions, which nothing read. And a round for moves waited for the previous commit, only to read its plans back from the store. It now takes them from memory, and starts during that commit, as a round of the search does.

## Second measurement, at 409f5644

The questions: what do the changes since the first one gain on the same 492 workers, what do 1,000 machines add, and what do the faults cost? A cluster of 1,000 was refused, so the second stays open.
These are new machines of the same kind. All changes were measured together, and their own entries say what each gains alone.

### Midnight

| | First measurement | Second | The leader and 49 workers lose power after 8 s |
|---|---|---|---|
| p50, p90, p99 | 12.2, 32.9, 242 s | 8.4, 33.9, 121 s | 15.8, 42.0, 140 s |
| Worker-seconds | 129,200 | 48,900 | 50,100 |
| Proven | 1,984 | 1,988 | 1,988 |
| Executable | 1,998 | 2,000 | 2,000 |
| Hosts | 127,982 | 127,978 | 127,978 |
| Moves, and their bound | 137,009; 94,579 | 148,030; 102,007 | 147,725; 102,124 |
| Plans with a temporary host | 27 | 26 | 26 |

The moves are worse. Two nights of `database-replicas` with 10,000 VMs account for that: one has 8,098 instead of 4,642 on the same hosts, and the other 8,867 instead of 1,659 on two hosts fewer.

The limit counts a chain at the speed of the median machine. A narrow round gets the fastest ones, so the slowest night can be below it.

Without a fault:

2000 nights on 492 worker cores took 299.3 s. Their 49668 attempts ran for 48343 s, 98% of it on a core. Those that supplied results needed 43348 core-seconds.

| Seconds of a night | p50 | p90 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Measured | 8.36 | 33.89 | 121.34 | 294.46 |
| Limit with these rounds and tasks | 0.97 | 7.05 | 96.51 | 315.03 |
| Limit if work divided freely | 0.01 | 0.54 | 36.70 | 81.41 |

| Phase | Machines | Half, 90% and the last had finished at | Nights | Half, 90% and the last had finished at | p50 of a night | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Submission | 5 | 18.42, 19.63, 19.63 | 2000 | 11.05, 16.49, 19.63 | 5.39 | 10.01 |
| Host search | 492 | 128.60, 228.15, 298.04 | 1858 | 12.72, 20.44, 298.04 | 1.32 | 78.79 |
| Moves | 492 | 119.88, 292.57, 298.70 | 574 | 27.89, 59.89, 298.70 | 7.94 | 95.95 |
| Copy and proof check | 5 | 298.80, 299.29, 299.29 | 2000 | 14.36, 38.60, 299.29 | 1.29 | 12.70 |
| Output | 5 | 298.84, 299.31, 299.31 | 2000 | 14.47, 38.74, 299.31 | 0.07 | 0.29 |

90% had finished after 38.7 s.

| Core time | Workers, up to 90% | Workers, the tail | Busiest master, up to 90% | Clients, up to 90% |
| --- | --- | --- | --- | --- |
| Computing | 76.0% | 25.6% | 25.6% | 55.1% |
| JIT compiler | 14.7% | 1.4% | 19.4% | 14.9% |
| Garbage collector | 2.3% | 0.5% | 2.8% | 1.1% |
| Sending: RPC and TLS threads | 0.9% | 0.5% | 7.0% | 1.0% |
| Sending: kernel, other processes | 1.8% | 1.2% | 7.9% | 1.1% |
| Disk | 0.1% | 0.0% | 0.7% | 1.5% |
| Withheld by the hypervisor | 1.5% | 1.4% | 1.1% | 4.7% |
| This measurement | 0.1% | 0.1% | 0.1% | 0.2% |
| Waiting | 2.6% | 69.2% | 35.4% | 20.4% |

| Share of the slot time waiting for | Up to 90% | The tail |
| --- | --- | --- |
| An input | 0.5% | 0.4% |
| The scheduler, or a proof check's task | 4.9% | 2.8% |
| Other tasks of the round | 0.4% | 70.7% |
| A driver | 0.0% | 0.4% |
| A client, or a submission | 8.3% | 0.8% |

| Mean seconds on the critical path | Fastest half | To 90% | To 99% | Slowest 1% |
| --- | --- | --- | --- | --- |
| The last task's work | 0.66 | 2.23 | 16.96 | 202.67 |
| A slower machine | 0.02 | 0.13 | 1.64 | 7.07 |
| Waiting for a slot | 0.08 | 3.02 | 18.52 | 32.06 |
| Fault or duplicate | 0.03 | 0.10 | 0.37 | 1.05 |
| Inputs, results, combining | 0.07 | 0.06 | 0.24 | 0.84 |
| Driver | 0.21 | 0.15 | 0.43 | 1.36 |
| Upload, admission, round 0 | 4.16 | 5.94 | 3.79 | 3.90 |
| Client | 1.67 | 3.01 | 7.70 | 1.26 |

A worker's time per work unit, relative to the median, at p1, p10, p90 and p99: 0.70, 0.87, 1.24, 2.14.

| Kind of task | Attempts | Worker-seconds | Without a used result | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `migration_shard` | 832 | 7134 | 399 | 5.73 | 22.73 |
| `opening` | 4877 | 6033 | 1639 | 0.89 | 4.83 |
| `migration_proof` | 1060 | 5914 | 646 | 3.06 | 24.45 |
| `shards` | 9075 | 5238 | 57 | 0.51 | 1.37 |
| `recombination` | 1666 | 4183 | 69 | 1.29 | 7.98 |
| `root_lp` | 1766 | 3369 | 128 | 2.07 | 4.68 |
| `main_tree` | 1206 | 2644 | 333 | 1.79 | 8.61 |
| `count_prover` | 1330 | 2384 | 88 | 1.88 | 4.69 |
| `pricing_prover` | 853 | 2272 | 187 | 2.60 | 7.91 |
| `migration_auction` | 911 | 2218 | 153 | 1.95 | 7.70 |

| Night | Seconds | Worker-seconds | Rounds: hosts, moves | Gap | Main causes, in seconds |
| --- | --- | --- | --- | --- | --- |
| `services-equal-n1000-14` | 294.5 | 674 | 42, 7 | 1 | The last task's work 257; Waiting for a slot 24; A slower machine 6 |
| `analytics-n1000-03` | 293.5 | 579 | 53, 6 | 1 | The last task's work 257; Waiting for a slot 25; A slower machine 6 |
| `analytics-n1000-04` | 293.5 | 584 | 54, 6 | 1 | The last task's work 261; Waiting for a slot 21; Upload, admission, round 0 5 |
| `analytics-n1000-13` | 293.5 | 569 | 51, 6 | 1 | The last task's work 256; Waiting for a slot 22; A slower machine 8 |
| `analytics-n1000-11` | 293.4 | 1170 | 44, 6 | 1 | The last task's work 253; Waiting for a slot 25; A slower machine 9 |
| `analytics-n200-21` | 292.5 | 558 | 215, 1 | 1 | The last task's work 254; Waiting for a slot 26; Upload, admission, round 0 6 |
| `database-replicas-n200-12` | 292.1 | 686 | 151, 1 | 1 | The last task's work 256; Waiting for a slot 22; A slower machine 6 |
| `analytics-n200-45` | 292.0 | 657 | 202, 1 | 1 | The last task's work 255; Waiting for a slot 22; Upload, admission, round 0 7 |
| `analytics-n200-35` | 291.9 | 491 | 157, 1 | 1 | The last task's work 248; Waiting for a slot 31; A slower machine 6 |
| `analytics-n200-44` | 291.6 | 603 | 181, 1 | 1 | The last task's work 254; Waiting for a slot 25; Upload, admission, round 0 6 |
| `services-equal-n200-22` | 290.9 | 642 | 121, 0 | 1 | The last task's work 257; Waiting for a slot 17; Fault or duplicate 9 |
| `database-neighbors-n200-32` | 290.2 | 675 | 98, 0 | 1 | The last task's work 247; Waiting for a slot 28; Fault or duplicate 5 |
| `database-replicas-n10000-00` | 266.9 | 3194 | 7, 6 | 0 | The last task's work 181; Waiting for a slot 57; A slower machine 15 |
| `database-replicas-n10000-01` | 259.8 | 3280 | 9, 7 | 0 | The last task's work 177; Waiting for a slot 53; A slower machine 19 |
| `dedicated-resident-n10000-00` | 201.4 | 2214 | 6, 6 | 0 | The last task's work 126; Waiting for a slot 61; A slower machine 10 |
| `dedicated-resident-n10000-01` | 172.0 | 1830 | 6, 5 | 0 | The last task's work 97; Waiting for a slot 60; A slower machine 10 |
| `analytics-n3000-00` | 157.5 | 578 | 4, 7 | 0 | The last task's work 122; Waiting for a slot 27; Driver 2 |
| `services-equal-n3000-01` | 157.1 | 470 | 8, 6 | 0 | The last task's work 114; Waiting for a slot 27; A slower machine 11 |
| `services-equal-n1000-10` | 156.0 | 1438 | 54, 3 | 0 | The last task's work 121; Waiting for a slot 13; A slower machine 12 |
| `series-large-n10000-01` | 124.1 | 1126 | 5, 4 | 0 | The last task's work 60; Waiting for a slot 56; Client 2 |

With the fault, the next master led about one second later. The limit and the waiting still count the lost workers' cores. 18 nights have other digests than without it: the twelve that reached their deadline, three with
a round that was shortened for it, and three of 10,000 VMs that were submitted during the fault and so planned for fewer workers.

2000 nights on 492 worker cores took 300.5 s. Their 49295 attempts ran for 49624 s, 98% of it on a core. Those that supplied results needed 44474 core-seconds.

| Seconds of a night | p50 | p90 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Measured | 15.79 | 42.04 | 140.08 | 295.04 |
| Limit with these rounds and tasks | 1.04 | 7.55 | 97.74 | 330.12 |
| Limit if work divided freely | 0.01 | 0.41 | 37.73 | 89.93 |

| Phase | Machines | Half, 90% and the last had finished at | Nights | Half, 90% and the last had finished at | p50 of a night | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Submission | 5 | 25.70, 25.72, 25.72 | 2000 | 16.82, 24.58, 25.72 | 11.28 | 16.99 |
| Host search | 474 | 141.47, 252.14, 298.35 | 1858 | 19.57, 27.69, 298.35 | 1.57 | 88.42 |
| Moves | 447 | 158.38, 293.69, 299.27 | 574 | 35.28, 72.63, 299.27 | 8.61 | 96.16 |
| Copy and proof check | 5 | 298.77, 300.48, 300.48 | 2000 | 22.44, 47.78, 300.48 | 1.27 | 18.00 |
| Output | 5 | 298.80, 300.51, 300.51 | 2000 | 22.57, 47.82, 300.51 | 0.06 | 2.58 |

90% had finished after 47.8 s.

| Core time | Workers, up to 90% | Workers, the tail | Busiest master, up to 90% | Clients, up to 90% |
| --- | --- | --- | --- | --- |
| Computing | 68.3% | 30.3% | 21.6% | 45.3% |
| JIT compiler | 12.1% | 2.0% | 17.8% | 11.8% |
| Garbage collector | 2.2% | 0.7% | 2.9% | 0.9% |
| Sending: RPC and TLS threads | 1.7% | 1.1% | 8.1% | 0.8% |
| Sending: kernel, other processes | 1.7% | 1.6% | 7.0% | 0.5% |
| Disk | 0.0% | 0.0% | 0.6% | 1.5% |
| Withheld by the hypervisor | 1.5% | 1.8% | 11.0% | 10.0% |
| This measurement | 0.1% | 0.1% | 0.1% | 0.2% |
| Waiting | 12.4% | 62.3% | 30.8% | 29.0% |

| Share of the slot time waiting for | Up to 90% | The tail |
| --- | --- | --- |
| An input | 0.4% | 0.3% |
| The scheduler, or a proof check's task | 12.8% | 4.8% |
| Other tasks of the round | 0.8% | 66.5% |
| A driver | 0.6% | 0.5% |
| A client, or a submission | 15.7% | 1.2% |

| Mean seconds on the critical path | Fastest half | To 90% | To 99% | Slowest 1% |
| --- | --- | --- | --- | --- |
| The last task's work | 0.80 | 2.14 | 17.07 | 197.27 |
| A slower machine | 0.04 | 0.14 | 1.55 | 6.12 |
| Waiting for a slot | 0.13 | 3.23 | 20.83 | 39.31 |
| Fault or duplicate | 0.15 | 0.19 | 0.66 | 0.48 |
| Inputs, results, combining | 0.11 | 0.10 | 0.28 | 1.01 |
| Driver | 0.40 | 0.32 | 0.91 | 2.38 |
| Upload, admission, round 0 | 7.82 | 11.72 | 8.70 | 8.80 |
| Client | 1.86 | 4.60 | 9.96 | 1.32 |

A worker's time per work unit, relative to the median, at p1, p10, p90 and p99: 0.69, 0.86, 1.27, 1.75.

### One pool of 100,000 VMs

`analytics-t1` again, with seed 6141, whose hosts are at 80% load instead of 76%. It is not fresh, since it had exposed an unbounded search for a staging host, with which a run took 510 s of its 70.

| Workers | Hosts | Bound | Moves | Their bound | Worker-seconds | Result after |
|---|---|---|---|---|---|---|
| 8 | 20,936 | 20,914 | 86,692 | 15,218 | 1,360 | 278 s |
| 400 | 20,931 | 20,916 | 86,461 | 15,325 | 39,300 | 269 s |
| 400, of which 5% are killed every 10 s | 20,931 | 20,916 | 86,251 | 15,255 | 38,100 | 280 s |

All are executable. About 470 worker processes were killed and restarted at once. That run has the same hosts and bound in every round, and ends round 22 after 215 s instead of 201, which is 7% later. Its proof checks were
still owed at the deadline, as were those of the following run, although both ended 20 s early. The other two passed theirs in 9 and 10 s.
On the pool of the first measurement, 8 workers now deliver 20,869 hosts with a bound of 20,847, but with 82,757 moves instead of 54,840 on 20,958 hosts.

On 400 workers without faults:

1 nights on 400 worker cores took 269.3 s. Their 9776 attempts ran for 38904 s, 96% of it on a core. Those that supplied results needed 35968 core-seconds.

| Seconds of a night | p50 | p90 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Measured | 269.29 | 269.29 | 269.29 | 269.29 |
| Limit with these rounds and tasks | 171.99 | 171.99 | 171.99 | 171.99 |
| Limit if work divided freely | 89.92 | 89.92 | 89.92 | 89.92 |

| Phase | Machines | Half, 90% and the last had finished at | Nights | Half, 90% and the last had finished at | p50 of a night | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Submission | 1 | 8.57, 8.57, 8.57 | 1 | 8.57, 8.57, 8.57 | 8.57 | 8.57 |
| Host search | 400 | 219.77, 219.83, 219.84 | 1 | 219.92, 219.92, 219.92 | 211.36 | 211.36 |
| Moves | 233 | 245.31, 247.64, 249.32 | 1 | 258.67, 258.67, 258.67 | 38.75 | 38.75 |
| Copy and proof check | 1 | 267.29, 267.29, 267.29 | 1 | 267.29, 267.29, 267.29 | 8.62 | 8.62 |
| Output | 1 | 269.29, 269.29, 269.29 | 1 | 269.29, 269.29, 269.29 | 2.00 | 2.00 |

90% had finished after 246.9 s.

| Core time | Workers, up to 90% | Workers, the tail | Busiest master, up to 90% | Clients, up to 90% |
| --- | --- | --- | --- | --- |
| Computing | 37.5% | 2.1% | 2.3% | 0.3% |
| JIT compiler | 2.1% | 0.7% | 1.5% | 0.4% |
| Garbage collector | 1.4% | 0.4% | 0.4% | 0.1% |
| Sending: RPC and TLS threads | 0.6% | 0.4% | 2.0% | 0.1% |
| Sending: kernel, other processes | 1.4% | 1.2% | 5.3% | 3.6% |
| Disk | 0.0% | 0.0% | 0.0% | 0.0% |
| Withheld by the hypervisor | 1.6% | 1.3% | 2.8% | 0.0% |
| This measurement | 0.1% | 0.1% | 0.1% | 0.0% |
| Waiting | 55.2% | 93.8% | 85.7% | 95.4% |

| Share of the slot time waiting for | Up to 90% | The tail |
| --- | --- | --- |
| An input | 0.4% | 0.0% |
| The scheduler, or a proof check's task | 0.8% | 0.0% |
| Other tasks of the round | 48.9% | 10.4% |
| A driver | 7.1% | 41.8% |
| A client, or a submission | 3.5% | 47.5% |

| Mean seconds on the critical path | All |
| --- | --- |
| The last task's work | 153.24 |
| A slower machine | 24.80 |
| Waiting for a slot | 0.12 |
| Fault or duplicate | 32.17 |
| Inputs, results, combining | 12.79 |
| Driver | 26.97 |
| Upload, admission, round 0 | 6.31 |
| Client | 12.88 |

A worker's time per work unit, relative to the median, at p1, p10, p90 and p99: 0.76, 0.87, 1.21, 1.42.

| Kind of task | Attempts | Worker-seconds | Without a used result | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `shards` | 8468 | 34706 | 959 | 2.57 | 15.79 |
| `migration_shard` | 349 | 2194 | 19 | 5.60 | 12.03 |
| `waste_bound` | 445 | 1097 | 175 | 2.09 | 11.03 |
| `bound_tree` | 461 | 712 | 193 | 1.22 | 4.72 |
| `class_bound` | 48 | 165 | 6 | 4.09 | 6.26 |
| `migration_incumbent` | 3 | 17 | 11 | 5.49 | 5.76 |
| `migration_boxes` | 2 | 13 | 4 | 3.86 | 9.44 |

## What stood in the way at the second measurement

| Figure | Measured | Limit with these tasks | What stands in the way | The measurement | What to try |
|---|---|---|---|---|---|
| Midnight, p50 | 8.4 s | 1.0 s | The leader starts about 110 runs per second of the 200 that arrive, so the median night waits 5.4 s for its first round | From second 3 to 12 it has 0.6 idle cores of 8: drivers 2.7, the compiler 1.5, RPC 0.7, the collector 0.6. The workers are saturated as well, with 21% in the compiler from second 5 to 10 | Let the client send round 0, which it can compute already. Decode a problem once. Host drivers on the followers, which are idle |
| Midnight, p90 | 34 s | 7 s | From p90 to p99, a night waits 19 s for slots and 8 s for its client | Up to the 90%, the workers are idle for 2.6% of their time, and the clients compute for 55% of theirs | Let workers record the steps of the proofs of moves, so that a client only checks them |
| Midnight, p99 | 121 s | 97 s | Within twice this limit, but 3.3 times that of freely divided work. It is now the chain of rounds, and no longer the total work | In the tail 71% of the slot time waits for other tasks. Twelve nights keep a gap of one host through 42 to 215 rounds, and the nights of 10,000 VMs have tasks of up to 24 s | Shorter and more tasks for the moves of large nights, and an exact search that closes those twelve |
| One pool | 269 s | 172 s | Within twice this limit, but the work is of little use: 29 times the worker time gains 5 hosts and 2 of the bound | 400 workers reach the result of 8 after about 140 s. Both have 20,938 hosts after 104 s, since further slots repeat the same shards with other seeds. A round lasts twice its median task | Divide the LP of a shard among tasks, and give the moves more than the last 39 s: the delivered plan is the incumbent as the host search left it |

One loss has grown. The first rounds had 1,174 attempts without a used result, for 1,600 worker-seconds, where the first measurement had 350. Most are duplicates from the first 14 s, and half started within 0.1 s of their
originals, so they rest on estimates of speed and not on a late attempt. The replay that chose the [rule for duplicates](stragglers.md#duplicates-on-a-saturated-cluster) has no cold code and showed none of this. Requiring
that an attempt is overdue before any duplicate, unless its worker has several samples, is the next thing to try.

## Third measurement, at 35306f1d

The questions: what do the [order by size](leader-burst.md), the recorded proofs of moves and the new searches gain on a fresh seed, what do 1,000 machines add, and does the median reach 2 s with one worker core for two nights?

A cluster of 1,000 was refused again, so these are 500 new machines of the same kind. `check_run.py` replayed all 5,987 plans of the runs below: none was unsafe, lost or late, and every proof check passed.
The runs have three defects of method:

- The hypervisor withheld 30% to 50% of two of the three masters' cores for much of the time. Which master leads is chance, and it decides the median.
- The shell loops that waited for later runs took about 8% of each worker's core in the first run, and less in each later one. They are in the row of other processes.
- The processes of the first run were 25 s old instead of 35. In an attempt before it they were only 5 s old, because the build was copied late. It had a p50 of 10.4 s and a p90 of 25 s, and we stopped it after a minute.

### Midnight

The seed is 7301, on which nothing was tuned. The second measurement had other nights, so hosts and moves do not compare.

| | 2,000 nights | The leader and 49 workers lose power after 8 s | 992 of them | The same again |
|---|---|---|---|---|
| p50, p90, p99 | 7.0, 20.4, 69 s | 17.4, 43.2, 84 s | 12.0, 19.0, 75 s | 2.2, 8.1, 65 s |
| The leader's cores withheld in the burst | 3% | 36% of the second leader's | 29% | 1% |
| Worker-seconds | 30,700 | 29,500 | 18,500 | 18,600 |
| Proven | 1,994 | 1,994 | 988 | 988 |
| Hosts | 127,922 | 127,922 | 64,615 | 64,615 |
| Moves, and their bound | 98,880; 64,432 | 98,758; 64,496 | 58,098; 34,326 | 58,103; 34,326 |
| Plans with a temporary host | 56 | 56 | 32 | 32 |

We repeated the run of 992 nights once, because its leader had lost so much time, and decided beforehand to report both. With the fault, the next master led about 2 s later. Eight nights have other digests than without it:
the seven that reached their deadline, and one of 10,000 VMs. Attempts of round 1 without a used result took 72 worker-seconds instead of 1,600, after the [rule for workers of unknown speed](stragglers.md#workers-of-unknown-speed).

Without a fault:

2000 nights on 492 worker cores took 300.5 s. Their 21502 attempts ran for 30429 s, 88% of it on a core. Those that supplied results needed 25402 core-seconds.

| Seconds of a night | p50 | p90 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Measured | 6.96 | 20.39 | 69.22 | 291.90 |
| Limit with these rounds and tasks | 0.80 | 5.15 | 46.15 | 250.86 |
| Limit if work divided freely | 0.00 | 0.17 | 19.18 | 48.49 |

| Phase | Machines | Half, 90% and the last had finished at | Nights | Half, 90% and the last had finished at | p50 of a night | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Submission | 5 | 16.74, 17.65, 17.65 | 2000 | 8.58, 14.27, 17.65 | 3.95 | 7.40 |
| Host search | 492 | 75.66, 257.81, 298.17 | 1746 | 11.84, 17.54, 298.17 | 1.48 | 35.67 |
| Moves | 491 | 49.59, 248.56, 300.18 | 582 | 18.85, 34.07, 300.19 | 2.96 | 41.62 |
| Copy and proof check | 5 | 294.35, 300.36, 300.36 | 2000 | 13.39, 24.88, 300.36 | 1.23 | 6.77 |
| Output | 5 | 294.37, 300.45, 300.45 | 2000 | 13.54, 25.03, 300.45 | 0.08 | 0.67 |

90% had finished after 25.0 s.

| Core time | Workers, up to 90% | Workers, the tail | Busiest master, up to 90% | Clients, up to 90% |
| --- | --- | --- | --- | --- |
| Computing | 59.1% | 14.1% | 34.1% | 30.8% |
| JIT compiler | 24.2% | 1.6% | 20.2% | 22.8% |
| Garbage collector | 1.8% | 0.5% | 3.6% | 1.2% |
| Sending: RPC and TLS threads | 0.9% | 0.5% | 7.9% | 1.5% |
| Sending: kernel, other processes | 9.4% | 9.0% | 9.8% | 1.5% |
| Disk | 0.0% | 0.0% | 0.6% | 2.7% |
| Withheld by the hypervisor | 1.7% | 2.9% | 3.1% | 14.5% |
| This measurement | 0.2% | 0.1% | 0.2% | 0.2% |
| Waiting | 2.7% | 71.3% | 20.5% | 24.7% |

| Share of the slot time waiting for | Up to 90% | The tail |
| --- | --- | --- |
| An input | 0.4% | 0.2% |
| The scheduler, or a proof check's task | 4.5% | 0.9% |
| Other tasks of the round | 1.1% | 79.6% |
| A driver | 0.1% | 2.4% |
| A client, or a submission | 13.0% | 1.8% |

| Mean seconds on the critical path | Fastest half | To 90% | To 99% | Slowest 1% |
| --- | --- | --- | --- | --- |
| The last task's work | 0.59 | 2.15 | 11.36 | 133.80 |
| A slower machine | 0.04 | 0.29 | 1.58 | 5.25 |
| Waiting for a slot | 0.07 | 1.05 | 8.76 | 11.92 |
| Fault or duplicate | 0.00 | 0.02 | 0.35 | 3.85 |
| Inputs, results, combining | 0.10 | 0.10 | 0.21 | 0.98 |
| Driver | 0.18 | 0.16 | 0.36 | 3.52 |
| Upload, admission, round 0 | 2.84 | 4.06 | 3.30 | 3.98 |
| Client | 1.67 | 2.61 | 3.48 | 2.94 |

| Kind of task | Attempts | Worker-seconds | Without a used result | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `opening` | 3486 | 5018 | 21 | 0.94 | 6.77 |
| `main_tree` | 2612 | 2811 | 387 | 0.66 | 8.76 |
| `migration_proof` | 613 | 2711 | 68 | 3.61 | 14.49 |
| `migration_shard` | 497 | 2355 | 76 | 4.74 | 17.58 |
| `migration_repack` | 222 | 2134 | 336 | 7.19 | 32.52 |
| `shards` | 1344 | 2046 | 66 | 0.76 | 23.12 |
| `bound_tree` | 6704 | 1924 | 134 | 0.12 | 1.42 |
| `staged_dive` | 139 | 1696 | 94 | 8.35 | 51.66 |
| `recombination` | 838 | 1434 | 18 | 1.30 | 7.37 |
| `backtracking_dive` | 1213 | 1370 | 31 | 0.60 | 9.06 |

| Night | Seconds | Worker-seconds | Rounds: hosts, moves | Gap | Main causes, in seconds |
| --- | --- | --- | --- | --- | --- |
| `analytics-n1000-01` | 291.9 | 612 | 57, 4 | 1 | The last task's work 274; A slower machine 6; Upload, admission, round 0 5 |
| `cloud-groups-n200-16` | 291.5 | 681 | 116, 0 | 1 | The last task's work 270; Waiting for a slot 10; Upload, admission, round 0 4 |
| `cloud-groups-n200-06` | 291.1 | 677 | 116, 0 | 1 | The last task's work 261; Waiting for a slot 15; Fault or duplicate 10 |
| `cloud-noise-n10000-01` | 290.6 | 2382 | 10, 5 | 0 | The last task's work 240; Waiting for a slot 24; A slower machine 11 |
| `in-memory-n200-50` | 286.6 | 3247 | 165, 0 | 1 | The last task's work 197; Driver 49; Waiting for a slot 17 |
| `cloud-noise-n1000-06` | 283.8 | 576 | 36, 0 | 1 | The last task's work 260; A slower machine 11; Waiting for a slot 9 |
| `database-replicas-n3000-00` | 263.7 | 1457 | 23, 1 | 1 | The last task's work 239; A slower machine 9; Upload, admission, round 0 6 |
| `analytics-n200-20` | 247.1 | 1057 | 133, 3 | 0 | The last task's work 222; Waiting for a slot 8; Upload, admission, round 0 4 |
| `cloud-noise-n10000-00` | 176.5 | 1187 | 9, 2 | 0 | The last task's work 126; Waiting for a slot 22; Fault or duplicate 11 |
| `services-equal-n3000-00` | 114.2 | 507 | 8, 5 | 0 | The last task's work 95; Upload, admission, round 0 5; Fault or duplicate 4 |

With the fault:

2000 nights on 492 worker cores took 301.0 s. Their 21175 attempts ran for 29056 s, 96% of it on a core. Those that supplied results needed 26295 core-seconds.

| Seconds of a night | p50 | p90 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Measured | 17.45 | 43.20 | 84.47 | 292.49 |
| Limit with these rounds and tasks | 0.77 | 5.12 | 47.18 | 255.69 |
| Limit if work divided freely | 0.00 | 0.09 | 19.25 | 50.30 |

90% had finished after 49.9 s.

| Core time | Workers, up to 90% | Workers, the tail | Busiest master, up to 90% | Clients, up to 90% |
| --- | --- | --- | --- | --- |
| Computing | 42.2% | 16.2% | 21.4% | 15.2% |
| JIT compiler | 12.3% | 1.8% | 12.8% | 11.6% |
| Garbage collector | 1.4% | 0.6% | 5.0% | 0.6% |
| Sending: RPC and TLS threads | 2.0% | 1.1% | 9.8% | 0.9% |
| Sending: kernel, other processes | 7.8% | 7.4% | 4.0% | 1.8% |
| Disk | 0.0% | 0.0% | 0.4% | 1.8% |
| Withheld by the hypervisor | 2.5% | 2.9% | 35.6% | 7.3% |
| This measurement | 0.2% | 0.2% | 0.2% | 0.2% |
| Waiting | 31.6% | 69.9% | 10.8% | 60.6% |

| Share of the slot time waiting for | Up to 90% | The tail |
| --- | --- | --- |
| An input | 0.5% | 0.3% |
| The scheduler, or a proof check's task | 7.3% | 0.9% |
| Other tasks of the round | 4.4% | 77.7% |
| A driver | 8.1% | 3.7% |
| A client, or a submission | 36.7% | 2.5% |

| Mean seconds on the critical path | Fastest half | To 90% | To 99% | Slowest 1% |
| --- | --- | --- | --- | --- |
| The last task's work | 0.63 | 1.86 | 10.19 | 124.19 |
| A slower machine | 0.03 | 0.15 | 0.94 | 4.65 |
| Waiting for a slot | 0.05 | 0.05 | 0.14 | 1.71 |
| Fault or duplicate | 0.00 | 1.01 | 2.15 | 4.84 |
| Inputs, results, combining | 0.13 | 0.26 | 0.75 | 2.53 |
| Driver | 0.41 | 3.20 | 10.64 | 18.17 |
| Upload, admission, round 0 | 3.13 | 13.31 | 20.79 | 19.95 |
| Client | 4.10 | 9.36 | 7.41 | 4.13 |

| Night | Seconds | Worker-seconds | Rounds: hosts, moves | Gap | Main causes, in seconds |
| --- | --- | --- | --- | --- | --- |
| `analytics-n1000-01` | 292.5 | 583 | 43, 4 | 1 | The last task's work 249; Upload, admission, round 0 30; Driver 6 |
| `cloud-groups-n200-16` | 290.6 | 673 | 103, 0 | 1 | The last task's work 252; Driver 22; Upload, admission, round 0 6 |
| `cloud-groups-n200-06` | 290.0 | 698 | 104, 0 | 1 | The last task's work 253; Fault or duplicate 19; Driver 8 |
| `cloud-noise-n10000-01` | 289.9 | 2376 | 10, 13 | 0 | The last task's work 196; Fault or duplicate 39; Driver 24 |
| `in-memory-n200-50` | 287.4 | 3139 | 142, 0 | 1 | The last task's work 172; Driver 74; Fault or duplicate 17 |
| `cloud-noise-n1000-06` | 286.2 | 604 | 31, 0 | 1 | The last task's work 237; Upload, admission, round 0 20; Driver 19 |
| `analytics-n200-20` | 279.0 | 1070 | 133, 3 | 0 | The last task's work 226; Driver 30; Upload, admission, round 0 9 |
| `database-replicas-n3000-00` | 243.9 | 1375 | 20, 1 | 1 | The last task's work 196; Upload, admission, round 0 22; Client 8 |
| `cloud-noise-n10000-00` | 184.6 | 1282 | 9, 2 | 0 | The last task's work 136; Driver 24; Fault or duplicate 8 |
| `services-equal-n3000-00` | 143.9 | 509 | 8, 5 | 0 | The last task's work 96; Upload, admission, round 0 22; Driver 14 |

### One pool of 100,000 VMs

`analytics-t1` with the fresh seed 7302, whose 23,650 hosts are at 87% load. The cluster of 8 workers had one master.

| Workers | Hosts | Bound | Moves | Their bound | Worker-seconds | Result after |
|---|---|---|---|---|---|---|
| 8 | 20,740 | 20,723 | 39,021 | 10,619 | 1,340 | 263 s |
| 400 | 20,732 | 20,726 | 52,704 | 10,896 | 7,800 | 273 s |
| 400, of which 5% are killed every 10 s | 20,733 | 20,726 | 52,787 | 10,730 | 7,000 | 273 s |

400 workers reach the final hosts and bound of 8 after 87 s instead of 182, and end with a third of their gap. But their 8 fewer hosts come with 13,700 more moves. 458 worker processes were killed and restarted at once.
That run has the same hosts and bound up to round 22, which it ends after 241 s instead of 201. That is 20% later, against 7% at the second measurement. On 400 workers without faults:

One pool on 400 worker cores took 272.5 s. Its 1515 attempts ran for 7664 s, 100% of it on a core. Those that supplied results needed 7576 core-seconds.

| Seconds of a night | p50 | p90 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Measured | 272.54 | 272.54 | 272.54 | 272.54 |
| Limit with these rounds and tasks | 204.82 | 204.82 | 204.82 | 204.82 |
| Limit if work divided freely | 18.94 | 18.94 | 18.94 | 18.94 |

| Phase | Machines | Half, 90% and the last had finished at | Nights | Half, 90% and the last had finished at | p50 of a night | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Submission | 1 | 11.68, 11.68, 11.68 | 1 | 11.68, 11.68, 11.68 | 11.68 | 11.68 |
| Host search | 107 | 112.28, 243.57, 244.52 | 1 | 244.66, 244.66, 244.66 | 232.98 | 232.98 |
| Moves | 164 | 251.19, 252.41, 256.30 | 1 | 266.22, 266.22, 266.22 | 21.56 | 21.56 |
| Copy and proof check | 1 | 269.61, 269.61, 269.61 | 1 | 269.61, 269.61, 269.61 | 3.39 | 3.39 |
| Output | 1 | 272.54, 272.54, 272.54 | 1 | 272.54, 272.54, 272.54 | 2.93 | 2.93 |

90% had finished after 252.3 s.

| Core time | Workers, up to 90% | Workers, the tail | Busiest master, up to 90% | Clients, up to 90% |
| --- | --- | --- | --- | --- |
| Computing | 9.9% | 0.8% | 2.3% | 3.4% |
| JIT compiler | 1.6% | 0.3% | 1.0% | 0.9% |
| Garbage collector | 0.3% | 0.1% | 0.0% | 0.3% |
| Sending: RPC and TLS threads | 0.5% | 0.4% | 3.1% | 0.1% |
| Sending: kernel, other processes | 3.2% | 3.2% | 5.6% | 0.7% |
| Disk | 0.0% | 0.0% | 0.0% | 0.0% |
| Withheld by the hypervisor | 2.0% | 1.8% | 47.7% | 3.0% |
| This measurement | 0.1% | 0.1% | 0.1% | 0.0% |
| Waiting | 82.3% | 93.3% | 40.1% | 91.5% |

| Share of the slot time waiting for | Up to 90% | The tail |
| --- | --- | --- |
| An input | 0.1% | 0.0% |
| The scheduler, or a proof check's task | 0.1% | 0.0% |
| Other tasks of the round | 82.0% | 19.6% |
| A driver | 5.6% | 49.0% |
| A client, or a submission | 4.6% | 31.2% |

| Mean seconds on the critical path | All |
| --- | --- |
| The last task's work | 194.86 |
| A slower machine | 13.63 |
| Waiting for a slot | 0.06 |
| Fault or duplicate | 12.79 |
| Inputs, results, combining | 9.16 |
| Driver | 24.05 |
| Upload, admission, round 0 | 7.76 |
| Client | 10.23 |

| Kind of task | Attempts | Worker-seconds | Without a used result | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `shards` | 1058 | 6096 | 16 | 4.73 | 15.58 |
| `migration_shard` | 164 | 789 | 2 | 4.81 | 7.53 |
| `waste_bound` | 152 | 434 | 34 | 2.31 | 12.65 |
| `class_bound` | 43 | 177 | 7 | 4.43 | 7.93 |
| `bound_tree` | 92 | 140 | 15 | 1.27 | 4.97 |
| `migration_boxes` | 3 | 17 | 7 | 3.63 | 9.61 |
| `migration_incumbent` | 3 | 12 | 8 | 3.93 | 4.17 |

| Night | Seconds | Worker-seconds | Rounds: hosts, moves | Gap | Main causes, in seconds |
| --- | --- | --- | --- | --- | --- |
| `region-analytics-t1-n100000-s7302` | 272.5 | 7783 | 26, 1 | 6 | The last task's work 195; Driver 24; A slower machine 14 |

### The first plan of 2,000 VMs

Beside the pool, one master and 26 workers solved the twelve nights of [client-path.md](client-path.md#result), one after the other. The listener got the first executable plan after 2.2 to 6.4 s, with a median of 3.5 s.
Only three were within 3 s, against eight earlier on one quiet machine, which was not measured again. All came from round 1, whose two tasks have 1.0 to 2.5 s of work units each.

## What stood in the way at the third measurement

| Figure | Measured | Limit with these tasks | What stands in the way | The measurement | What to try |
|---|---|---|---|---|---|
| 2,000 nights, p50 | 7.0 s | 0.8 s | The leader is still saturated, at about 140 runs per second. Its queue has moved into the clients' uploads, which are not ordered by size, so the [order of admission](leader-burst.md) has nothing to order | From second 2 to 14 it has 0.8 idle cores: drivers 2.5, the compiler 0.8, RPC 0.6, the collector 0.5. It sends 70 MB/s. A small night is stored 1.4 to 4.6 s after its submission, and its driver starts at once | Rank uploads by size, and admit fewer large runs while the cores are busy. Keep the recorded proofs, which made a night's store about five times as large, out of the rounds' state |
| 992 nights, p50 | 2.2 s, and 12.0 s | | The cold start of both sides, and no reserve: a leader that loses 29% of its cores falls behind at 100 runs per second | In the better run, small nights of the first second take 3.4 s, and those from the fourth on 1.2 to 1.6 s | A connection that is opened before midnight, and drivers on the followers |
| Midnight, p99 | 69 s | 46 s | Within twice this limit, but 3.6 times that of freely divided work: the chains of rounds of the nights of 3,000 and 10,000 VMs, and six open ones | In the tail 80% of the slot time waits for other tasks. `staged_dive`, `migration_repack` and `shards` have tasks of 23 to 52 s | Divide those tasks |
| One pool | 273 s | 205 s | Within twice this limit, but 14 times that of freely divided work. A round of the host search has about 50 tasks for 400 workers | The workers compute for 10% of their time, and 82% waits for other tasks | Divide the LP of a shard among tasks |
| The first plan | 3.5 s | | The search and the opening of the moves follow each other in one task | The driver and the client add under 0.5 s in a warm process | A first plan from the current placement, in a short job beside round 1 |

## Fourth measurement, at 50d66afd

The questions:

1. Admission and the scheduler have [one order](first-plans.md) since the third measurement, which has run only in simulation. Is the ordinary midnight slower than with 0.8.0, and where does its time go now?
2. Do 10,000 nights on 200 workers with 120 s leave at most 5% without a search, and none that needs under 2 worker-seconds, also with a leader's heap of 2 GiB? The simulation has no cold code, no client and no collector.
3. What do the later changes to the burst, the long tasks and the moves gain at full size, against 0.8.0 on the same machines?

[first-plans.md](first-plans.md#on-real-machines) answers the second. To start sooner, the 492 workers were processes pinned to the cores of 62 machines, so these runs had fewer tunnels than the earlier ones.
Every process was 30 to 35 s old. `check_run.py` replayed every finished plan: none was unsafe, lost or late.

### Midnight before the changes

On seed 8401, the p50, p90 and p99 were 13.5, 21 and 65 s with the new order. 0.8.0 then had 9.3 and 18 s on the same machines, and was stopped after 60 s. No run was loaded twice, and the fastest half waited 0.03 s for a slot, so we found no fault of the order.
The slower run was profiled, and its leader lost 16% of its cores to the hypervisor instead of 8%. That leader started 90 runs per second, with less than one idle core. This chose the work on [the leader](leader-burst.md) and [the slowest nights](slowest-nights.md).

### Midnight

The runs are in their order, on the same machines. Those of 75 and 95 s were stopped then, so their proven nights are a lower limit. Seed 8402 was meant to be fresh, but had by then prompted four small changes to the search. So the last pair has another.

| Build | Seed | Length | p50 | p90 | p99 | Proven | Withheld in the first 15 s: leader, worst client |
|---|---|---|---|---|---|---|---|
| 0.8.0 | 8402 | Whole | 9.3 s | 17.3 s | 54.0 s | 1,996 | 1%, 7% |
| 50d66afd | 8402 | Whole | 4.5 s | 20.2 s | 48.1 s | 1,995 | 2%, 11% |
| 0.8.0 | 8402 | 95 s | 16.6 s | 27.4 s | 56.7 s | 1,992 | 22%, 13% |
| 50d66afd | 8402 | 75 s | 2.4 s | 20.0 s | 42.9 s | 1,989 | 3%, 17% |
| 0.8.0 | 5917 | 95 s | 9.6 s | 17.9 s | 48.9 s | 1,990 | 2%, 8% |
| 50d66afd | 5917 | 75 s | 2.8 s | 16.7 s | 41.5 s | 1,992 | 3%, 47% |

The gain goes to the nights of 200 VMs. The median night of 1,000 VMs took 12.5, 8.7 and 8.2 s, against 10.6, 20.4 and 11.9 s. The whole runs have 125,843 hosts against 125,842, 72,190 moves against 73,585, and
19,900 worker-seconds against 21,400. So the first pair has a worse p90, and one proven night less. We do not know why its median is twice that of the other two. That whole run of 50d66afd:

2000 nights on 492 worker cores took 296.2 s. Their 14277 attempts ran for 19779 s, 100% of it on a core. Those that supplied results needed 18913 core-seconds.

| Seconds of a night | p50 | p90 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Measured | 4.55 | 20.15 | 48.10 | 289.42 |
| Limit with these rounds and tasks | 0.67 | 5.10 | 30.29 | 280.39 |
| Limit if work divided freely | 0.00 | 0.12 | 17.85 | 37.99 |

| Phase | Machines | Half, 90% and the last had finished at | Nights | Half, 90% and the last had finished at | p50 of a night | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Submission | 5 | 20.54, 20.73, 20.73 | 2000 | 10.21, 14.52, 20.73 | 3.58 | 14.40 |
| Host search | 492 | 78.74, 106.98, 296.14 | 1756 | 11.29, 18.77, 296.15 | 0.95 | 23.37 |
| Moves | 492 | 44.67, 73.82, 283.45 | 644 | 19.33, 34.33, 283.45 | 4.26 | 25.05 |
| Copy and proof check | 5 | 291.41, 296.23, 296.23 | 2000 | 11.90, 24.64, 296.23 | 0.22 | 5.01 |
| Output | 5 | 291.44, 296.25, 296.25 | 2000 | 11.93, 24.70, 296.25 | 0.03 | 0.23 |

90% had finished after 24.7 s.

| Core time | Workers, up to 90% | Workers, the tail | Busiest master, up to 90% | Clients, up to 90% |
| --- | --- | --- | --- | --- |
| Computing | 63.2% | 10.7% | 39.2% | 25.2% |
| JIT compiler | 24.6% | 1.3% | 11.3% | 21.8% |
| Garbage collector | 0.9% | 0.2% | 2.6% | 1.2% |
| Sending: RPC and TLS threads | 0.9% | 0.5% | 13.5% | 1.6% |
| Sending: kernel, other processes | 1.1% | 1.1% | 10.6% | 2.8% |
| Disk | 0.0% | 0.0% | 1.1% | 4.1% |
| Withheld by the hypervisor | 1.7% | 1.2% | 1.2% | 2.7% |
| This measurement | 0.1% | 0.1% | 0.2% | 0.2% |
| Waiting | 7.4% | 84.8% | 20.3% | 40.5% |

| Share of the slot time waiting for | Up to 90% | The tail |
| --- | --- | --- |
| An input | 0.4% | 0.1% |
| The scheduler, or a proof check's task | 1.8% | 0.4% |
| Other tasks of the round | 2.9% | 88.6% |
| A driver | 2.9% | 0.3% |
| A client, or a submission | 34.1% | 1.1% |

| Mean seconds on the critical path | Fastest half | To 90% | To 99% | Slowest 1% |
| --- | --- | --- | --- | --- |
| The last task's work | 0.30 | 1.95 | 8.49 | 106.60 |
| A slower machine | 0.01 | 0.14 | 1.03 | 2.06 |
| Waiting for a slot | 0.00 | 0.58 | 5.70 | 8.53 |
| Fault or duplicate | 0.00 | 0.01 | 0.12 | 1.52 |
| Inputs, results, combining | 0.04 | 0.06 | 0.14 | 0.61 |
| Driver | 0.10 | 1.41 | 3.65 | 3.15 |
| Upload, admission, round 0 | 2.75 | 6.01 | 7.82 | 9.94 |
| Client | 0.43 | 0.53 | 2.32 | 1.74 |

A worker's time per work unit, relative to the median, at p1, p10, p90 and p99: 0.80, 0.91, 1.26, 1.83.

| Kind of task | Attempts | Worker-seconds | Without a used result | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `opening` | 3512 | 3624 | 17 | 0.66 | 4.58 |
| `main_tree` | 1027 | 2343 | 396 | 1.48 | 15.52 |
| `migration_proof` | 593 | 2063 | 67 | 2.97 | 10.48 |
| `migration_shard` | 397 | 1578 | 82 | 3.96 | 8.29 |
| `backtracking_dive` | 683 | 1346 | 10 | 1.75 | 5.80 |
| `migration_auction` | 631 | 1121 | 20 | 1.40 | 4.21 |
| `migration_repack` | 331 | 1063 | 58 | 2.73 | 10.36 |
| `root_lp` | 752 | 807 | 19 | 0.66 | 5.49 |
| `migration_pricing` | 384 | 789 | 36 | 1.82 | 5.64 |
| `staged_dive` | 176 | 680 | 20 | 3.40 | 9.95 |

| Night | Seconds | Worker-seconds | Rounds: hosts, moves | Gap | Main causes, in seconds |
| --- | --- | --- | --- | --- | --- |
| `database-replicas-n200-41` | 289.4 | 485 | 217, 0 | 1 | The last task's work 267; Waiting for a slot 10; Driver 5 |
| `database-replicas-n200-40` | 289.1 | 482 | 220, 0 | 1 | The last task's work 263; Driver 11; Waiting for a slot 10 |
| `analytics-n200-15` | 289.1 | 601 | 86, 0 | 1 | The last task's work 264; Waiting for a slot 10; Driver 8 |
| `services-equal-n1000-05` | 285.5 | 620 | 58, 0 | 1 | The last task's work 266; Waiting for a slot 9; Upload, admission, round 0 7 |
| `services-equal-n1000-02` | 285.2 | 572 | 49, 0 | 1 | The last task's work 267; Waiting for a slot 8; Upload, admission, round 0 7 |
| `services-equal-n1000-04` | 281.4 | 653 | 55, 5 | 0 | The last task's work 255; Upload, admission, round 0 11; Waiting for a slot 11 |
| `dedicated-overhead-n3000-00` | 115.5 | 684 | 13, 1 | 0 | The last task's work 83; Fault or duplicate 17; Upload, admission, round 0 11 |
| `services-equal-n10000-00` | 105.9 | 774 | 25, 1 | 0 | The last task's work 70; Driver 15; Waiting for a slot 12 |
| `vps-shared-n1000-11` | 83.7 | 385 | 10, 4 | 0 | The last task's work 59; Upload, admission, round 0 10; Waiting for a slot 9 |
| `analytics-n200-38` | 78.5 | 536 | 25, 1 | 0 | The last task's work 52; Driver 10; Waiting for a slot 10 |
| `storage-clusters-n3000-00` | 75.4 | 433 | 9, 3 | 0 | The last task's work 52; Upload, admission, round 0 18; A slower machine 3 |
| `cloud-noise-n1000-02` | 71.7 | 229 | 7, 4 | 0 | The last task's work 49; Upload, admission, round 0 9; Waiting for a slot 8 |
| `analytics-n3000-00` | 61.4 | 446 | 8, 2 | 0 | The last task's work 39; Upload, admission, round 0 11; Waiting for a slot 5 |
| `analytics-n1000-03` | 58.3 | 121 | 3, 5 | 0 | The last task's work 27; Upload, admission, round 0 11; Waiting for a slot 9 |
| `workers-large-pools-n10000-01` | 57.5 | 356 | 4, 1 | 0 | The last task's work 16; Upload, admission, round 0 16; Waiting for a slot 11 |
| `workers-large-pools-n10000-00` | 54.9 | 365 | 4, 1 | 0 | The last task's work 17; Upload, admission, round 0 15; Waiting for a slot 11 |
| `services-equal-n3000-01` | 51.8 | 306 | 17, 1 | 0 | The last task's work 31; Upload, admission, round 0 11; Waiting for a slot 6 |
| `services-equal-n10000-01` | 51.1 | 295 | 6, 1 | 0 | Upload, admission, round 0 19; The last task's work 16; Waiting for a slot 12 |
| `series-large-n10000-00` | 48.6 | 248 | 4, 1 | 0 | The last task's work 17; Upload, admission, round 0 15; Waiting for a slot 12 |
| `analytics-n1000-02` | 48.6 | 80 | 5, 4 | 0 | The last task's work 23; Upload, admission, round 0 11; Waiting for a slot 7 |
| `series-large-n10000-01` | 48.1 | 271 | 4, 1 | 0 | The last task's work 16; Upload, admission, round 0 12; Waiting for a slot 12 |

### One pool of 100,000 VMs

`analytics-t1` with the fresh seed 8403, whose 28,354 hosts are at 73% load. Each row is one run with one master, and has exit status 0.

| Build | Workers | Hosts | Bound | Moves | Their bound | Worker-seconds | Result after |
|---|---|---|---|---|---|---|---|
| 0.8.0 | 8 | 20,887 | 20,828 | 54,680 | 17,651 | 1,262 | 234 s |
| 50d66afd | 8 | 20,882 | 20,829 | 55,352 | 17,704 | 1,411 | 248 s |
| 50d66afd | 200 | 20,862 | 20,831 | 68,341 | 17,834 | 14,863 | 261 s |

200 workers pass the final hosts of 8 after 91 s instead of 196, and reach their bound after 106 s instead of 184. Their 20 fewer hosts come with 13,000 more moves. This is the shape on which the [exchanges](move-exchanges.md) gain least. On 200 workers:

One pool on 200 worker cores took 260.8 s. Its 4775 attempts ran for 14632 s, 100% of it on a core. Those that supplied results needed 14359 core-seconds.

| Seconds of a night | p50 | p90 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Measured | 260.81 | 260.81 | 260.81 | 260.81 |
| Limit with these rounds and tasks | 192.12 | 192.12 | 192.12 | 192.12 |
| Limit if work divided freely | 71.80 | 71.80 | 71.80 | 71.80 |

| Phase | Machines | Half, 90% and the last had finished at | Nights | Half, 90% and the last had finished at | p50 of a night | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Submission | 1 | 11.01, 11.01, 11.01 | 1 | 11.01, 11.01, 11.01 | 11.01 | 11.01 |
| Host search | 200 | 211.80, 232.56, 232.59 | 1 | 232.66, 232.66, 232.66 | 221.65 | 221.65 |
| Moves | 162 | 239.18, 241.43, 242.07 | 1 | 255.16, 255.16, 255.16 | 22.50 | 22.50 |
| Copy and proof check | 1 | 257.80, 257.80, 257.80 | 1 | 257.80, 257.80, 257.80 | 2.64 | 2.64 |
| Output | 1 | 260.81, 260.81, 260.81 | 1 | 260.81, 260.81, 260.81 | 3.01 | 3.01 |

90% had finished after 240.8 s.

| Core time | Workers, up to 90% | Workers, the tail | Busiest master, up to 90% | Clients, up to 90% |
| --- | --- | --- | --- | --- |
| Computing | 32.5% | 1.0% | 2.4% | 11.7% |
| JIT compiler | 4.1% | 0.4% | 1.5% | 3.0% |
| Garbage collector | 0.8% | 0.0% | 0.1% | 0.8% |
| Sending: RPC and TLS threads | 0.5% | 0.3% | 1.4% | 0.2% |
| Sending: kernel, other processes | 0.9% | 0.9% | 3.5% | 0.9% |
| Disk | 0.0% | 0.0% | 0.0% | 0.0% |
| Withheld by the hypervisor | 1.4% | 1.5% | 0.8% | 0.9% |
| This measurement | 0.1% | 0.1% | 0.1% | 0.0% |
| Waiting | 59.7% | 95.7% | 90.1% | 82.5% |

| Share of the slot time waiting for | Up to 90% | The tail |
| --- | --- | --- |
| An input | 0.5% | 0.0% |
| The scheduler, or a proof check's task | 0.3% | 0.0% |
| Other tasks of the round | 55.6% | 5.7% |
| A driver | 8.8% | 65.6% |
| A client, or a submission | 4.6% | 28.3% |

| Mean seconds on the critical path | All |
| --- | --- |
| The last task's work | 189.56 |
| A slower machine | 9.61 |
| Waiting for a slot | 0.06 |
| Fault or duplicate | 0.00 |
| Inputs, results, combining | 10.66 |
| Driver | 34.25 |
| Upload, admission, round 0 | 7.96 |
| Client | 8.70 |

A worker's time per work unit, relative to the median, at p1, p10, p90 and p99: 0.83, 0.92, 1.16, 1.27.

| Kind of task | Attempts | Worker-seconds | Without a used result | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `shards` | 3861 | 12339 | 176 | 2.43 | 10.24 |
| `waste_bound` | 412 | 928 | 33 | 2.08 | 7.27 |
| `migration_shard` | 173 | 799 | 12 | 4.86 | 7.65 |
| `bound_tree` | 286 | 394 | 47 | 1.15 | 3.52 |
| `class_bound` | 40 | 155 | 3 | 4.16 | 5.42 |
| `migration_boxes` | 2 | 9 | 2 | 1.51 | 7.47 |
| `migration_exchange` | 1 | 7 | 0 | 7.34 | 7.34 |

## What stands in the way of the targets

| Figure | Target | Measured | What stands in the way | The measurement |
|---|---|---|---|---|
| Midnight, p50 | 2 s: missed | 4.5, 2.4 and 2.8 s, against a limit of 0.7 s | The cold leader and the cold clients have no reserve, so a slow one queues its nights | In the worst run the leader started 60 to 175 runs per second with about one idle core, and the fastest half waited 2.8 s for round 0. In the last, four clients had medians of 1.7 to 2.1 s, and the one that lost 47% of its cores had 6.7 s. The compiler takes about 2 cores of each client |
| Midnight, p99 | 30 s: missed | 48, 43 and 42 s | The limit with these tasks is itself 30 s, and all first plans precede any second round | The workers are saturated for about 35 s, with a quarter of their time in the compiler. The nights around the p99 spend 16 to 23 s in their tasks, 5 to 12 s waiting for slots, and 5 to 15 s before round 1 |
| The share of proven nights | No lower: missed by one night in one run | 1,995 against 1,996 | Five nights keep a gap of one host | They run 49 to 220 narrow rounds, while 89% of the slot time waits |
| One pool on 200 workers against 8 | 3 times sooner: missed | 2.2 times for the hosts, and 1.7 for the bound. The plan is no sooner | The moves begin only after the whole search for hosts, and a round lasts as long as its slowest shard | The workers compute for 33% of the time, and 56% waits for other tasks. Round 0, the driver and the client take 51 s |
| The same | No more moves at equal hosts: not shown | The runs end on different hosts | | |

[move-exchanges.md](move-exchanges.md) has the twelve shapes of pools.
