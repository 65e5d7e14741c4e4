# The start of a hard night

## Problem

With count trees, a hard fleet night needs about 0.5 s of sequential search, and `solve --workers 8` took 2.4 to 3.9 s. Logs of
class loading and compilation showed, for `database-replicas`:

| Seconds | What happened |
|---|---|
| 0 to 0.7 | The command starts and reads its options and input. Nothing else runs |
| 0.7 to 1.15 | The worker JVM starts and connects |
| 1.15 to 2.65 | Round 1, which takes 0.65 s in a warm JVM. The optimizing compiler (C2) works for about 2.5 CPU-seconds, and each phase of the task waits for it again |
| The last 0.3 | Balancing the plan in cold code, and the result files |

All figures are from 8-vCPU AMD EPYC virtual machines with JDK 17. *Hard* is the geometric mean of six fleet nights, and *easy* that of
`desktops` and `vps-shared`. Configurations alternate on one machine. Equal ones differ by up to 5%, and machines by 25%, so only
the figures of one row can be compared.

## Each change by itself

| Change | Hard (s) | Hard, worker-seconds | Easy (s) |
|---|---|---|---|
| The first worker starts with the command (`StandbyWorker`) | 3.07 to 2.66 | Equal | 1.52 to 1.33 |
| It runs the kernels on a throwaway instance meanwhile (`SolverWarmUp`) | 3.00 to 2.67 | 2.67 to 1.92 | 1.61 to 1.55 |
| Local workers inline less | 3.39 to 3.20 | 2.89 to 2.54 | |
| `solve` uses only C1 | 2.39 to 2.33 | | 1.35 to 1.26 |
| [One process for eight slots](local-pool.md), on nights with a wide second round | 3.54 to 3.22 | 7.5 to 7.0 | |
| The balancer tests the fit before the risk | | | 0.06 less |
| Logging starts while the parser is built | | | 1.08 to 1.06 |
| picocli's main class is in the class archive | | | 0.01 less |
| First run of four nights on a new cluster: its workers warm up and (no longer) inline less, with the faster balancer | 2.95 to 2.44 | 2.74 to 1.95 | |

- **Standby.** The heap size depends on the input, which is not read yet. The standby has the size for up to 2,500 VMs, and a
  larger input replaces it. Its log directory does not exist yet either, so all workers now write to a pipe.
- **Warm-up.** The local search alone gave 2.75 s and 2.39 worker-seconds. Three times the budgets,
  or 1,000 VMs, gained another 0.03 s at most, and the former cost an easy night 0.1 s. An easy night uses 1.3 CPU-seconds more, so
  machines with fewer than four cores skip it.
- **Inlining.** One compilation of `OverloadSearch.runStep` took 1.3 s on a busy machine, during which one of the two C2 threads did nothing else.
  With the lower limits, 11 nights in a warm JVM took 11.8 and 12.6 s, against 11.5 and 12.7 s, and ten pairs of runs on open nights took 2% longer
  on average, within a noise of 10%. The best times of the kernel benchmarks are 0 to 12% worse, and the ratio test's 33%. So only local
  workers have the limits. On top of all other changes, they still gain 0.17 s and 12% of the worker-seconds.
- **C1 only** was rejected in [cold-start.md](cold-start.md) because of the migration search, which now runs in tasks. At 10,000 VMs the time
  outside rounds fell from 2.5 to 2.0 s, and the merges of a 17 s run on an open night took 0.55 against 0.58 s. But round 0 of a 14 MB file
  with 100 groups per VM took 14.9 s, not 10.6 s, so an input above 1 MB keeps C2.
- **picocli** has class files of Java 5. The dump linked them for four lambdas, and then skipped them with a warning.

## What did not help

| Option for the workers | Hard (s), without and with |
|---|---|
| C1 only | 2.67, 3.66 |
| C2 only | 2.67, 2.90 |
| All thresholds times 0.3 | 2.67, 2.87 |
| Only C2's thresholds at a third | 2.41, 2.46 |
| Later on-stack replacement | 2.41, 2.42 |
| Six compiler threads, not four | 2.32, 2.32 |
| No profiling while C2 has a queue | 2.95, 3.19 |
| No uncommon traps | 2.95, 3.10 |
| Fewer loop optimizations | 2.94, 3.07 |
| AVX2, not AVX-512 | 2.00, 2.09 |
| A young generation of 32 MB | 2.32, 2.33 |
| One of 256 MB, in huge pages | 2.70, 2.93 |

For the command, the serial collector and skipping bytecode verification each gained about 0.03 s, which is within the noise. The first
also conflicts with a collector in `JAVA_TOOL_OPTIONS`.

Round 1's merge takes 0.08 s in the cold command and 0.02 s in a warm master, so the size of its summaries is not the cause. A warm-up
instance of 100 VMs still had no certificate to merge after 80 million work units, which an easy night cannot spare.

## Result

Against release 0.1.0, in alternating runs with `--workers 8`. The first two rows are eight nights each that were not used above, one
run per night, and include the gains of the count trees.

| Nights | Wall (s) | Worker-seconds |
|---|---|---|
| Hard, seed 2 | 8.06 to 2.19 | 27.2 to 1.7 |
| Hard, seed 3, on a slower machine | 11.03 to 3.21 | 36.8 to 2.3 |
| Easy | 1.66 to 1.24 | 0.43 to 0.19 |
| `bitbrains_medium_1000_1` on a running cluster, median of 13 | 1.14 to 0.94 | |

Of the 2.19 s, 0.72 s pass before the run starts, 0.09 s until the first task, 0.80 s in round 1, 0.09 s in its merge, 0.27 s in
later rounds and 0.32 s in round 0 and the result (arithmetic means).

## Kernels

Shares of 11 hard fleet nights in a warm JVM, by flight recorder samples: the master 26% and its column pool 6%, heuristic pricing
24%, the count tree 23% (its pivot rows and ratio tests 13%), exchange scoring 10%. In the first four rounds of four open nights,
heuristic pricing has 30 to 46%, and the pricing tree's kernel 1 to 9%, so that one was left alone.

| Change | Effect | Kept |
|---|---|---|
| Column pool: open addressing and quickselect | Refilling and trimming it: 1,363 to 780 µs | Yes |
| Master: entries unrolled in twos and fours | 1.8 to 2.0 ns per entry, and 3.1 ns with less inlining | No |
| Master: loops that the compiler does not unroll | 1.8 to 2.8 ns | No |
| Master: a contiguous copy of the step sizes | None | No |
| Ratio test: inverse ratios in a vectorized pass, and one candidate at first, not four | 4.5 to 3.3 ns per column; 4 to 9% of a tree's search | Yes |
| Pivot row: three rows per pass | None | No |

The commit "Unroll the master's column loops, and fuse pivot rows" (e8f77ac) has the first and the last of the rejected changes.

We had guessed that the master is limited by the overhead of its short loops. The results suggest the latency from one column's
prices to the next instead, which only another order of updates would remove. Of the ratio tests on five fleets, 68% pass no candidate
and 16% one; each made 16 insertions. A pivot row has 312 columns and adds about a dozen rows, so the scalar parts of the compiler's
loops weigh much. The Vector API would remove them, but runs far slower until C2 has compiled it, and a night's count trees are
over within a few tenths of a second.
