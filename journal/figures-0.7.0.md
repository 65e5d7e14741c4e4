# Figures of release 0.7.0 and of the work on 0.8.0

These stood in the manual until release 0.8.0, whose changes have outdated most of them. Each section names its release where that is not the development build of 0.8.0 or 0.7.0.
The machines and terms are those of [performance.md](../docs/performance.md) and [scaling.md](../docs/scaling.md#hardware-and-method).

*Efficiency* is completed work per second over the sum of what the same cores do alone, in a sequential search of the same tree without the engine. *Utilization* is the share of slot time in
attempts whose output was used. *Overhead* is a round's plan, launch, input, merge and commit time, without the wait for the last task.

## Suites

```
bench/generate hosting --suite hosting --seed 51 52
bench/run hosting --workers 8 --deadline 60 --seed 41 --full
```

The solver was not tuned on these seeds, and the nightly suite also ran with `--seed 41`, on a busy host. Every result passes `verify --full`. Times are median / maximum
seconds over the proven nights, and those of `verify --full` over all nights.

| Suite | Deadline | Proven | Largest gap | Wall time | Worker-seconds | `verify --full` |
|---|---|---|---|---|---|---|
| 54 [hosting nights](../docs/benchmarking.md#hosting-nights) of 1,000 VMs | 60 s | 54 of 54 | 0 | 1.5 / 13 | 1.0 / 56 | 1.3 / 2.1 |
| The [nightly suite](../docs/benchmarking.md#suites): traces, published and synthetic instances of about 1,000 VMs, on which the solver was tuned | 120 s | 62 of 64 | 1 | 1.4 / 76 | 0.4 / 455 | 1.1 / 7.3 |
| The 47 five-dimensional `new` and `panigrahy` instances of Mommessin, Erlebach and Shakhlevich that have published bounds but no optimum | 60 s | 43 of 47 | 1 | 2.6 / 49 | 2.8 / 312 | 1.1 / 39 |

On other seeds, one or two hosting nights in a hundred end one host above their bound. The open nights of the nightly suite are
`uniform-bind5-k04` (248 hosts, bound 247) and `new_class1` (299 hosts, bound 298).
The open published instances are `new_class5_500_5_0`, `_1` and `_3` (150 hosts, bound 149) and `new_class6_250_5_1` (60 hosts, bound 59).
*Narrow* nights, whose LP value is just below an integer, mostly stay open on 8 workers: see the [limits](../docs/design/solver.md#limits).

## Mixed hosts

```
bench/generate mixed --suite mixed --vms 1000 3000 --seed 77
bench/run mixed --workers 8 --deadline 60 --jobs 4
```

The [nights](../docs/benchmarking.md#mixed-hosts) have two to five host types and current hosts, and half of them have labels, pins and other rules. Each row is one run of half of the
suite on 32 idle cores. Times include the ordered moves and the proof check.

| VMs | Deadline | Exit status 0 | Plans with one host more than the best placement | Median seconds |
|---|---|---|---|---|
| 1,000 | 60 s | 12 of 12 | 1 | 11.4 |
| 3,000 | 30 s | 12 of 12 | 2 | 20.9 |

With `--costs --seed 22` and `--minimize cost`, 7 of a sample of 15 such nights are proven optimal in 60 s, and 12 have a gap of at most 0.5%, or 1% with rules. The largest gap is 4%.

## Failure rules

`bench/generate DIR --suite failures --seed 12` writes 24 nights of 1,000 VMs with spread groups, a tolerated failure or both. On 8 workers with a deadline of 60 s, all plans
are executable, in a median of 17 s. 21 are proven optimal, and the others have a gap of one host.

## 100,000 VMs

```
bench/generate region --suite region --vms 100000 --seed 8803 --name 'dedicated-catalog-t1|cloud-noise-t4|database-replicas-t1'
bench/run region --workers 32 --deadline 120 --full
```

These three nights have current hosts. Each ran once, alone on a virtual machine with 32 cores and 128 GiB, whose host was busy, most of all during the first night.
Every `solve` exited with status 0 before its deadline, and every plan is executable and passes `verify --full` within 22 s. Memory is the peak resident size of `solve` with its default heap, from GNU `time`.

| Night | Host types | Seconds | Memory | Hosts | Bound | Gap | Moves | Bound on moves | Moved VMs |
|---|---|---|---|---|---|---|---|---|---|
| `dedicated-catalog` | 1 | 96 | 1.4 GiB | 11,987 | 11,987 | 0 | 76,810 | 14,254 | 74% |
| `cloud-noise` | 4 | 98 | 1.5 GiB | 12,927 | 12,815 | 0.87% | 91,285 | 26,916 | 90% |
| `database-replicas` | 1 | 99 | 2.0 GiB | 23,524 | 23,415 | 0.46% | 78,174 | 21,202 | 77% |

**All three plans move most VMs**, with 3.4 to 5.4 times the bound on moves. None needs a temporary host. A plan is delivered on the incumbent's host count, and the
[migration phase](../docs/planning.md#the-migration-phase) did not finish within this deadline on any night. The command warns of this, and names the `--max-moves` for the next row of the trade-off table.
That row has 1 to 49 more hosts, and 27% to 51% of the moves:

| Night | Hosts | Additional hosts | Moves | Bound on moves |
|---|---|---|---|---|
| `dedicated-catalog` | 11,988 | 1 | 20,393 | 14,245 |
| `cloud-noise` | 12,935 | 8 | 41,323 | 26,874 |
| `database-replicas` | 23,573 | 49 | 39,952 | 20,667 |

## Peers

The twelve hosting nights of seed 31 that have no groups, as `.vbp` files, with a limit of 30 s. Cells are hosts / proven bound.
CP-SAT 9.15 has an assignment model with one count per host and distinct VM, symmetry breaking, and first fit decreasing as its hint.
Timefold 1.32 proves no bound. The peers' models are not in this repository.

| Night | Roundpack, 8 workers | Its seconds | CP-SAT, 8 threads | Timefold, 1 thread | First fit decreasing |
|---|---|---|---|---|---|
| `cloud-noise` | 159 / 159 | 2.4 | 162 / 158 | 161 | 162 |
| `cloud-overhead` | 128 / 128 | 1.7 | 136 / 126 | 133 | 136 |
| `compute-optimized` | 96 / 96 | 2.1 | 98 / 95 | 97 | 99 |
| `dedicated-catalog` | 115 / 115 | 1.7 | 117 / 115 | 115 | 122 |
| `dedicated-overhead` | 83 / 83 | 2.1 | 85 / 78 | 85 | 85 |
| `dedicated-resident` | 152 / 152 | 1.9 | 158 / 150 | 155 | 158 |
| `desktops` | 31 / 31 | 0.9 | 31 / 31 | 31 | 31 |
| `game-servers` | 132 / 132 | 1.4 | 133 / 128 | 132 | 135 |
| `series-large` | 139 / 139 | 1.4 | 141 / 137 | 140 | 141 |
| `series-noise` | 97 / 97 | 1.0 | 100 / 97 | 98 | 101 |
| `vps-resident` | 62 / 62 | 1.0 | 62 / 62 | 62 | 63 |
| `vps-shared` | 25 / 25 | 0.8 | 25 / 25 | 25 | 25 |

With one worker, Roundpack proves the same optima within 2.1 s each. Six runs of Timefold shared 8 cores.

## 10,000 VMs

`bench/generate DIR --suite hosting --vms 10000 --seed 902` and `bench/run DIR --workers 8 --deadline 60 --jobs 4`, on 32 virtual cores of an AMD EPYC.
The solver was not tuned on this seed. 24 of the 27 nights are proven. The median of all 27 is 16 s, and the slowest proven one takes 48 s. `verify` takes about 2 s. These stay open:

| Night | Hosts | Bound |
|---|---|---|
| `vps-resident` | 616 | 615 |
| `cloud-noise` | 1,496 | 1,495 |
| `analytics` | 2,042 | 2,038 |

Nights without size classes gain from more workers. These figures are those of release 0.7.0, which has no search on shards. Cells are hosts / bound, with a deadline of 5 minutes. The runs of seed 41 precede a last change to the count trees and the dives.

| Night | 8 workers | More workers, 8 to a machine |
|---|---|---|
| `analytics`, seed 42 | 2,093 / 2,090 | 64: 2,093 / 2,091 after 152 s, stopped at 211 s |
| `analytics`, seed 41 | 2,089 / 2,088 | 64: proven at 2,089 in 73 s, with its proof check |
| `--shape heavy-tailed --density 4 --seed 41` | Not run | 32: 2,567 / 2,558, a gap of 0.35%. The LP estimate is 2,563.9 and still falls. The proof was not checked |

## Pool tree

The [pool tree](../docs/design/pool-tree.md) decides nights whose optimum is one host above the rounded-up LP, or whose placement no heuristic finds. Each run
shows its [estimate of the remaining work](../docs/design/pool-tree.md#remaining-work), which can be too low. The journal has
[the sizes of ten such trees](figures-0.2.0.md#pool-tree) in release 0.2.0.

Means over seeds 21 to 23, with `solve --workers 8` on 8 cores of an idle 32-core machine, beside up to three other runs. `class1_500_5_0` and `class3_500_5_2`
were used for tuning with other seeds, and the last two nights for profiling. The six take 60% of the worker-seconds of release 0.2.0.

| Night | LP slack | Result | Wall time | Worker-seconds | Those of 0.2.0 |
|---|---|---|---|---|---|
| `new/class3_500_5_1` | 0.004 | 159 excluded | 7 s | 25 | 55 |
| `new/class1_500_5_3` | 0.16 | 151 excluded | 14 s | 56 | 101 |
| `new/class3_500_5_2` | 0.03 | 158 excluded | 13 s | 58 | 156 |
| `new/class1_500_5_0` | 0.19 | 153 excluded | 24 s | 138 | 255 |
| `panigrahy_class6_1000_5_23` | 0.26 | A placement on 447 | 67 s | 418 | 615 |
| `new_class3_1000_5_13` | 0.03 | 313 excluded | 106 s | 698 | 1,137 |

With an earlier build, `verify --full` took 1 to 76 s on these nights, always less than the run's wall time.

**The estimate** was checked with an earlier planner, on 8 workers, on random subsets of 300 to 650 VMs of the narrow nights, other than those that it was tuned on. 31 trees
closed within 90 s, with 5 to 210 s of work each. The first estimate after a fifth of the work was 0.46 to 1.4 times the true remainder on all
of them, but rounds are coarse: it came after 25% to 86%. The last one before a fifth was within a factor of 3 on 27. On the others no node had
been solved yet, and it was up to 12 times too high. Estimates of large trees rise in their first rounds.

400 workers have about 100,000 worker-seconds for a tree in five minutes. Nine of the 28 narrow nights are known to close there: the last two above,
six that [need no large pool tree](#narrowing), and the first below. One more is predicted to.

| Narrow night that stays open on 8 workers | Worker-seconds for the whole tree | Basis |
|---|---|---|
| `new_class1_1000_5_04` | 80,000 | Closed on 400 cores in 291 s, before the present planner. Its [model](#an-open-night) now takes three quarters of the time |
| `new_class5_1000_5_24` | 33,000 | The estimate after 7% |
| `new_class4_1000_5_23` | 630,000 | The estimate after 1% |
| `new_class1_1000_5_15` | 800,000 or more | The estimate at the root, which has been up to 15 times too low |
| Four with an LP slack of 0.15 to 0.5 | 40 million or more | The same |
| The other 12 | No tree | A slack above 0.5, more than 4.5 VMs per host, or no core within the root's budget |

## Migration plans

`bench/java moves.MovePhaseBenchmark RUN_DIR...` runs the migration phase again from stored incumbents, and counts its work units. These are the 194 nights of 200 and 1,000 VMs of
`bench/generate-midnight --nights 200 --clients 1 --seed 6102`, planned for 26 workers, in one run. They were used for tuning.

| Measure | Figure |
|---|---|
| Rows of `migrations.csv`; their proven bound | 4,941; 4,045 (82%) |
| Plans that are proven minimal; that need a temporary host | 115; 6 |
| Nights that end with the opening; with one further round; with two or three | 163; 25; 6 |
| Work in all, and of one night: median, p90 and maximum | 366 s; 0.4 s, 4.4 s and 39 s |
| The sum of each round's longest task: median, p90 and maximum | 0.3 s, 1.4 s and 11 s |

The other figures of this section are those of release 0.7.0, which dives where this one runs [auctions](../docs/planning.md#the-migration-phase).

Thirteen nights of 1,000 VMs, seven from a placement at 60% load and six steady ones, with `solve` and its defaults on 8 cores. They were used for tuning, and other seeds
differ by about 15 rows.

| | 0.2.0 | 0.7.0 |
|---|---|---|
| Rows of `migrations.csv`; their proven bound | 3,157; 1,890 | 2,741; 2,503 |
| Worker-seconds for one night | | 2.5 to 126 |
| Seconds of `verify --full` | | 1.4 to 6.1 |

The *ordinary* nights of the [midnight load](#midnight), from a stratified sample of 605 of the 1,713. They were planned for 400 workers, and ran on saturated clusters of 8.

| | 0.2.0, on 8 workers | 0.7.0 |
|---|---|---|
| Rows; temporary hosts | 34,720; 182 | 31,669; 164 |
| Worker-seconds in all | 14,100 | 7,000 |
| Those of one night: p50, p95 and p99 | | 0.5, 22 and 48 |

In the whole sample, 50 nights of 1,000 VMs have at most 30 moves. They take a median of 2.6 worker-seconds, and 47 of them one batch job. Of the 46 with a move, 24 are
proven minimal within 5 worker-seconds. With `--launch-cost 30s`, each of 32 such nights took one job.

`bench/migration-week` simulates seven nights on each hosting fleet. The first starts from a random placement at 60% load. Each night every
measured demand changes by a Gaussian 2%, 1.5% of the VMs are replaced, and the last plan is the current placement. `--baseline` compares the totals
with another build's. `bench/migrations` changes the demands of the trace-derived nights instead.

This week has the 26 shapes of seed 53 other than `analytics`, with 8 cold local workers and a deadline of 60 s. Each release ran its own week, once, on the same
idle 8-core virtual machine for a shape. `verify` and `check_run.py` passed every plan.

| | 0.2.0 | 0.7.0 |
|---|---|---|
| All 182 nights: hosts; their summed gap | 21,030; 0 | 21,030; 1 |
| Rows; their bound; temporary hosts | 18,874; 10,005; 29 | 17,451; 14,423; 27 |
| Worker-seconds in all | 4,515 | 3,398 |
| Nights with at most 30 rows | 88 | 83 |
| Their median wall time and worker-seconds | 4.7 s, 23.0 | 2.9 s, 3.3 |
| Those with one batch job; with at most two | 10; 14 | 82; 83 |
| Those with a move that are proven minimal within 5 worker-seconds | 9 of 83 | 44 of 78 |
| Rows on the 90 nights that have at most 30 with either release | 1,167 | 1,305 |

The last row compares different current placements, since each night starts from its own release's last plan.

## Commands

Wall seconds of whole commands on inputs that are proven quickly: medians of 3 runs planned for 400 workers, on 8 cores
that also run the cluster.

```
bench/commands --repeats 3 $(bench/generate easy --shape uniform --vms 100 1000 10000 --density 20 --binding 2)
```

| Command | 100 VMs | 1,000 VMs | 10,000 VMs |
|---|---|---|---|
| `solve` | 0.66 | 0.77 | 2.39 |
| `solve --max-rounds 0` (input, plan and report) | 0.58 | 0.61 | 1.27 |
| `resume` from round 0 | 0.65 | 0.78 | 2.53 |
| `status` | 0.41 | 0.42 | 0.41 |
| `verify` | 0.51 | 0.59 | 1.00 |
| `solve --cluster` | 0.71 | 0.81 | 1.73 |
| Its worker-seconds | 0.01 | 0.02 | 0.60 |
| `solve --cluster --detach` | 0.59 | 0.61 | 0.77 |
| `fetch` | 0.79 | 0.91 | 1.60 |
| `list` | 0.50 | 0.54 | 0.49 |

The start of a command, with `taskset -c 0-7 bench/cold-start --seed 7 --repeats 4` on an idle virtual machine: the median seconds for
two easy hosting nights of 1,000 VMs without current hosts. They include the 0.03 s in which `./roundpack` checks a checkout's sources.
Other series on such machines differ by up to 0.05 s, and by much more while their host is busy.

| Command | Until `result.json` is on disk | Until the exit | CPU seconds |
|---|---|---|---|
| `solve` | 0.62 | 0.64 | 2.2 |
| `solve --cluster`, on the same machine | 0.68 | 0.72 | 1.9 |

## Input options

Seconds of a cold `solve` to a proven optimum, and of `verify`, at 20 VMs per host with 4 workers: `bench/input-options DIR --repeats 1`
on 8 cores.

| Input | 100 VMs | 1,000 VMs | 10,000 VMs |
|---|---|---|---|
| Plain CSV | 0.7 / 0.6 | 0.9 / 0.7 | 2.7 / 1.1 |
| Semicolons and decimal commas | 0.7 / 0.6 | 1.0 / 0.7 | 2.5 / 1.2 |
| Units | 0.6 / 0.5 | 0.9 / 0.7 | 2.6 / 1.1 |
| `--column`, with 100 ignored columns | 0.7 / 0.6 | 0.9 / 0.6 | 3.2 / 1.1 |
| Overcommit, headroom and spare hosts | 0.7 / 0.5 | 0.8 / 0.6 | 2.3 / 1.1 |
| Affinity groups | 0.7 / 0.5 | 0.9 / 0.6 | 2.5 / 1.0 |
| Anti-affinity groups | 0.6 / 0.6 | 0.8 / 0.7 | 2.5 / 1.1 |
| Current hosts, with the migration phase | 1.0 / 0.6 | 2.6 / 0.9 | 12.4 / 1.6 |

## Cost of the checks

`bench/release-cost BUILD DIR --seed 113` on 32 idle cores, three alternating runs of each release. The nights have 1,000 VMs and identical hosts.

| Load | Figure | 0.7.0 | 0.8.0 |
|---|---|---|---|
| 27 nights without current hosts | Hosts, proven | 3,300, 26 | 3,300, 26 |
| | Proof checks owed | 1, 1, 1 | 0, 0, 0 |
| | Median seconds | 1.86, 1.84, 1.71 | 2.08, 1.93, 1.92 |
| | Total seconds | 106.3, 104.1, 102.0 | 111.1, 106.1, 106.4 |
| 9 nights with current hosts | Proven, moves, proof checks owed | 9, 2,949, 0 | 9, 2,946, 0 |
| | Median seconds | 12.4, 12.3, 13.0 | 12.9, 12.1, 12.4 |
| | Total seconds | 104.9, 106.1, 111.8 | 108.7, 105.6, 103.2 |
| A burst of 400 nights whose leader is killed | Proven, late | 400, 0 | 400, 0 |
| | Median seconds | 0.7, 0.6, 0.8 | 0.7, 0.9, 0.7 |
| | 99th percentile | 3.1, 3.4, 3.7 | 3.8, 3.5, 3.3 |
| | Seconds to recover | 2.35, 1.84, 1.98 | 1.33, 2.22, 2.08 |

## Kernels

`bench/java kernels.KernelBenchmarks 'PatternLp|CountTree|ExactPricing'`. The rooflines are operation counts for a core that issues eight
operations, two floating-point additions and two 512-bit loads per cycle at 3.1 GHz. [Local search](#its-kernel) has one
more. The last two rows are from an AMD EPYC (Zen 5) virtual machine: the pivot is a mean under load, and exact pricing the best iteration, while others take up to twice as long.
On hard fleet nights, the master takes 26% of the search's time and heuristic pricing 24%.

| Kernel | Unit | Roofline | JDK 17 | JDK 25 |
|---|---|---|---|---|
| Heuristic pricing | One candidate against 64 partners | 1.0 ns: about 26 operations | 5.1 ns (20%) | 4.7 ns (21%) |
| Master | One entry of a column update | 0.74 ns: 4.6 additions with its share of the column's | 1.8 ns (42%) | 1.8 ns (41%) |
| Count tree pivot | One column of a pivot row and its ratio test | 0.5 ns: 6.4 rows at 8 entries per cycle, a division at 8 per 5 cycles, and a comparison | 2.2 ns (22%) | Not measured |
| Exact pricing | One node of a pricing tree | 11 ns: 70 vector loads, of which 22 are bitsets | 140 ns (8%) | 154 ns (7%) |

The pool tree's kernels were timed inside real trees, on a busy machine with JDK 17.

| Kernel | Unit | Roofline | Measured |
|---|---|---|---|
| Dual simplex, on `new_class3_1000_5_13` | One iteration at 1,010 rows and 3,900 columns | 12 µs: 18,000 cycles for the pivot row and the sparse factors, 14,000 vector loads from the second-level cache, and 5,000 cycles for the ratio test and weights | 35 µs (34%) |
| Enumeration of a pool | One node of a pricing tree with 32 lanes | 16 ns: about 42 bitset lines from the second-level cache and 16 other vector loads | 80 to 150 ns (11% to 20%) |

## Local search

```
bench/java local.LocalSearchRuns --seconds 6 --seeds 5 [--target HOSTS] FILE.vbp...
```

These figures are seconds of work for the searches without an LP, on one thread. A second of work took 1.1 to 1.3 s on a busy AMD EPYC virtual machine.
Nights with at most five VMs per host, or with exact fits, need the LP.

| Nightly instance | Volume | Hosts | Seeds that reach it in 2 s | Work |
|---|---|---|---|---|
| 24 of the 28 `materna` and `bitbrains` nights | | The volume bound | 1 of 1 | Median 3 ms, at most 0.15 s |
| `uniform-bind5-k10` | 100.89 | 101 | 5 of 5 | 0.08 s |
| `uniform-bind5-k06` | 166.17 | 167 | 5 of 5 | 0.08 s |
| `new_class2` | 209.30 | 210 | 5 of 5 | 0.08 s |
| `new_class6` | 220.94 | 221 | 4 of 5 | 0.3 to 1.1 s |
| `measured-bind5-k08` | 127.45 | 128 | 2 of 5 | 1.1 s |

With 10,000 VMs from `bench/generate DIR --vms 10000 --density 5 9 14 25 --seed 41`, cells are the work to reach the volume bound, or the hosts above it after 6 s:

| Shape | 25 VMs per host | 14 | 9 | 5 |
|---|---|---|---|---|
| `uniform` | 0.8 s | 0.8 s | 1 host | 7 hosts |
| `heavy-tailed` | 0.8 s | 0.8 s | 3.2 s | 70 hosts |
| `replicas` | 0.3 s | 0.8 s | 2 hosts | 68 hosts |
| `archetypes` | 0.3 s | 0.8 s | 75 hosts | 220 hosts |

### Its kernel

`bench/java kernels.KernelBenchmarks LocalSearch`, with AVX-512 at 3.1 GHz. The roofline assumes a core that runs nothing
else, and aligned loads, which Java arrays do not offer.

| Kernel | Unit | Roofline | JDK 17 | JDK 25 |
|---|---|---|---|---|
| Exchange scoring | 16 exchanges, one resource | 1.9 ns: twelve additions on two pipes | 4.2 ns (47%) | 4.8 ns (40%) |

## Many nights at once

### Easy nights

On 400 cores, with ten client machines of 8 cores and a deadline of 120 s. The 84 nights are from
`bench/generate DIR --shape uniform --density 20 --binding 2 --seed $(seq 201 284)`: 1,000 VMs each, and 5 to 25 ms of worker time.
Every client process submits all of them with [`bench/many-sites`](#midnight), and starts cold. All nights were proven, on time and with equal digests.

| Load | p50 | p99 | Leader |
|---|---|---|---|
| 1,008 from 12 clients in 10 s, on a cluster that has just started. The leader loses power after 5.5 s | 3.2 s | 6.5 s | The next commit follows after 1.9 s |
| The same without a fault, beside an open night on all workers | 0.4 s | 4.8 s | |
| 406 per second for 2 minutes | 0.2 s | 6.1 s | 7.6 to 8.8 ms of CPU per night after the first 30 s; 330 threads; 3.7 GiB resident |
| 2,016 per second for 20 s, with a deadline of 5 minutes | 44 s | 63 s | 305 to 480 nights per second while submissions arrive, then up to 913; at most 13,805 open runs, 388 threads and 9 GiB resident, of a 16 GiB heap |

### Midnight

The load is a provider's midnight: 2,000 sites of the [hosting shapes](../docs/benchmarking.md#hosting-nights), each with the current hosts
of its last plan and one night's drift. 70% have 200 VMs, 27% have 1,000, 2.5% have 3,000 and 0.5% have 10,000. Five clients submit them
within 10 s. The *ordinary* nights are those that release 0.2.0 finishes in 6 s on 8 idle workers.

```sh
bench/generate-midnight midnight --seed 6101 --clients 5
# On each client, with its own number and the same start:
bench/many-sites /opt/roundpack --cluster m1:7400,m2:7400,m3:7400 --credentials DIR --start UNIX_SECONDS \
    --deadline-seconds 300 --output clean/00 night=midnight/client-00
bench/summarize-sites clean/*/results.jsonl
```

| Command | Use |
|---|---|
| `bench/many-sites BUILD` | Submits through the Java API of any release. `results.jsonl` has each night's time from its scheduled submission to its result on disk, so a client that falls behind counts its delay |
| `bench/run-midnight BUILD` | Runs one client on a new cluster of one machine, and prints that summary |
| `bench/summarize-sites` | Prints the proven nights, the quantiles of those times and the throughput, and exits with 1 if a night failed or was late. With `--compare` and the results of a run without faults, it lists the nights whose digests differ |
| `bench/watch-masters ADDRESSES COMMAND` | Runs the command, and prints each leader's CPU use and heap from its `--metrics` address |

These runs had 500 machines, whose processes were less than a minute old. The load has not run on 1,000. `check_run.py` replayed every plan, and all were executable and on time.

| | No fault | The leader and 49 workers lose power after 8 s | [Limit](../docs/benchmarking.md#where-the-time-goes) with the same rounds |
|---|---|---|---|
| p50 | 8.4 s | 15.8 s | 1.0 s |
| p90 | 34 s | 42 s | 7 s |
| p99 | 121 s | 140 s | 97 s |
| Nights proven | 1,988 | 1,988 | |
| Worker-seconds | 48,900 | 50,100 | |
| Moves, and their bound | 148,030; 102,007 | 147,725; 102,124 | |

The median night mostly waits for the leader, which starts about 110 of these runs per second while its code is cold. The slowest 1% are the twelve nights that stay open until the deadline, and large or hard ones
with long chains of rounds. Most workers are idle by then, so more machines would gain them little. The [journal](time-breakdown.md) has the full tables.

## One region

The pool is `analytics-t1` of `bench/generate --suite region --vms 100000 --seed 6141`, with measured sizes and current hosts. It ran on the 500 machines with a deadline of 300 s, and every plan was executable.

| Workers | Hosts | Bound | Moves | Their bound | Worker-seconds |
|---|---|---|---|---|---|
| 8 | 20,936 | 20,914 | 86,692 | 15,218 | 1,360 |
| 400 | 20,931 | 20,916 | 86,461 | 15,325 | 39,300 |
| 400, with `master --kill-workers 0.05` | 20,931 | 20,916 | 86,251 | 15,255 | 38,100 |

400 workers reach the hosts and the bound of 8 in about 140 s. They do not reduce the moves. Killing 5% of them every 10 s makes the search for hosts 7% slower. In that run the
[proof checks](../docs/verification.md#what-solve-checks) were still owed at the end.

## The store's cost per night

`bench/java store.StoreBenchmark OPTIONS` runs three masters with TLS and one disk on one machine. The leader makes only the store's calls
of an easy night, with three commits. Single runs on 24 AMD EPYC cores; the CPU time is that of the leader's whole process.

| Options | Nights per second | CPU per night | Log entries per night | Median night |
|---|---|---|---|---|
| `--callers 1 --seconds 3` | 15 | | 6 | 64 ms |
| `--rate 400` | 400 | 4.9 ms | 0.28 | 135 ms |
| `--rate 400 --definition-bytes 20000` | 400 | 2.5 ms | 0.27 | 98 ms |
| `--callers 512 --seconds 7` | 757 | 4.1 ms | 0.09 | 539 ms |
| `--callers 512 --definition-bytes 20000` | 1,775 | 2.3 ms | 0.04 | 295 ms |

The last four also had `--open-runs 2000` and `--fault STOP` or `KILL`. A master that had never led then made its first commit 1.3 to 2.0 s
after the fault, and one in every open run after 1.7 to 2.8 s.

## An open night

```sh
./roundpack solve FILE --output runs/open --cluster m1:7400,m2:7400,m3:7400 --workers 400 --seed 7
bench/scaling runs/open
```

`bench/scaling` prints a run's utilization, round lengths and overhead. Most hard nights end before a run uses more than 8 slots. More workers
help a night whose [pool tree](../docs/design/pool-tree.md#reach) is within their reach, and a search that has stalled [narrows](../docs/design/solver.md#width).
Until it stalls, a heuristic may last a whole round, which then waits for the slowest machine and for the retry of a lost task.

A pool tree that stays open, on 64 cores in 16 processes with one master of 2 cores: `narrow/new_class4_1000_5_23` with `--use-all-workers --max-rounds 10`,
and with `horizon_seconds=11250`, which gives it the reach of 400 workers. The present planner has not run on 400 real cores.

| | Workers just started | Warm workers, `master --kill-workers 0.05` |
|---|---|---|
| Until every slot has a subtree | 19.5 s | 10.3 s |
| Utilization of the three full rounds | 96% | 88% |
| That of the whole run, of about 150 s | 88% | 83% |
| Longest round | 51 s | 49 s |

Both runs have the same digests. [performance.md](#pool-tree) says which narrow nights 400 workers should close.

`bench/rounds --stalled-night new_class4_1000_5_15.vbp --overhead-millis 80` [simulates](#simulated-proofs) 30 minutes on 400 workers. It
uses the real planner without the packing tree, and heuristics only charge their budgets once the search has stalled. The night's bound
must need no further proof, or real tasks run.

| Further options | Worker-seconds | Utilization | Round: p50, p99 |
|---|---|---|---|
| None | 26,000 | 4% | 8.9 s, 9.3 s |
| `--solver-parameter use_all_workers=true` | 697,000 | 95% | 26 s, 26 s |
| That and `--faults` | 647,000 | 85% | 29 s, 32 s |

That night's LP is 0.3 below an integer, and its first five minutes cost 8,500 worker-seconds. Those of `new_class3_1000_5_13.vbp`, at 0.03 below, cost 1,450.

`--pool-levels` adds a model of a pool tree, whose gains and costs are fitted to `new_class1_1000_5_04`. These runs are of
`--stalled-night new_class4_1000_5_23.vbp --overhead-millis 80 --machines 50 --slots-per-machine 8 --solver-parameter use_all_workers=true`.
The model has no cost for cold JVMs.

| Further options | Result | Utilization | After ramp-up | Round: p99 |
|---|---|---|---|---|
| `--pool-levels 19`, about the size of that tree | 400 subtrees after 12 s; closed in 141 s | 83% | 88% | 38 s |
| `--pool-levels 23 --deadline-seconds 300` | Open | 90% | 93% | 40 s |
| That and `--faults`, which also slows 5% of the machines tenfold | Open | 80% | 84% | 47 s |

### Narrowing

These narrow nights need large pricing trees, which may use all workers. The runs shared 64 cores, with seed 7, and are of an earlier release
whose heuristics widened sooner and whose prices were not [rebalanced](../docs/design/pricing.md#how-root-certificates-are-chosen). `bench/host-search` now proves `k05-s307` with 190 s of work units on 8 slots, and `k05-s301` with 450 s.

| `measured-bind5-` | `k05-s303` | `k05-s305` | `k05-s308` | `k05-s301` | `k05-s307` | `k03-s305` |
|---|---|---|---|---|---|---|
| `--workers` | 256 | 256 | 256 | 64 | 64 | 64 |
| Worker-seconds until optimal | 4,700 | 5,800 | 3,900 | 1,200 | 580 | 870 |

## A fixed proof

The pricing trees of the benchmark nights are too small for these clusters, so efficiency is measured on a constructed instance with 700
VMs. With all pruning on, its tree has 1.38e12 nodes.

```sh
bench/generate-near-fit 700 > near-fit.vbp
./roundpack solve near-fit.vbp --output runs/source --max-rounds 0
tree="runs/source --certificate bench/near-fit-700.certificate"
bench/proof master ...; bench/proof worker ...   # with the options of roundpack master and worker
bench/proof alone $tree --seconds 10             # on every core at once; add up the first numbers
bench/proof run $tree --cluster m1:7400,m2:7400,m3:7400 --workers 400 --output runs/proof
bench/scaling runs/proof --alone-rate RATE
```

`master --kill-workers 0.05` adds the loss of 5% of the workers every 10 s.

## Recovery

A trial injects one fault into a running cluster. Its recovery time is from the fault to the first task attempt of the last run to resume,
read from the workers' logs. The journal has [trials of eleven kinds of fault](figures-0.1.0.md#recovery), and the
[store's benchmark](#the-stores-cost-per-night) the time of a failover.

For a trial, run the following with the test class path of `system-tests`, and inject the fault meanwhile:

```
java --add-modules=jdk.incubator.vector io.roundpack.system.faults.ExternalClusterAudit \
    --cluster m1:7400,m2:7400,m3:7400 --credentials DIR --output DIR --deadline PT5M [--no-heuristics]
```

It submits a run, and records every round that its attached client or any master reports. It then checks that:

- no reported round was lost or changed, and no read was stale;
- the incumbent and the bound never got worse, the placement is feasible, and `verify` passes;
- the result was on disk by the deadline;
- up to the first round that was cut short or shortened, each `state_digest` equals that of a run without faults.

`FaultyNode` is a master or worker that can be held at a step. `ClusterFaultTest` applies the same checks on one machine.

### Overlapping faults and changes

`bench/faults` starts a cluster on one machine, with a network namespace and a certificate for each node. Clients submit, follow, fetch, cancel, resume and delete runs through the command and the Java API, and a probe
submits a small run at a fixed interval. `check` then compares every reply with all earlier ones, and replays every plan. It needs root, Python 3.10, `ip` and `nft`.

```
bench/faults record /opt/roundpack history --scenario faults --seconds 2700 --seed 7
bench/faults check history
```

| `--scenario` | What happens | Result on 32 overloaded cores |
|---|---|---|
| `faults` | Bursts of kills, pauses, partitions, and old or empty disks, on at most two of five masters at once | In 45 minutes no run or round was lost. Intervals above 2.5 s without a write took 8.3% of the time, and 21% in another run of 4 minutes, mostly while a third master was still catching up |
| `changes` | One master grows to three and five and shrinks again, with rolling restarts | In 4 minutes no probe failed, and writes paused for at most 0.6 s |
| `changes-with-faults` | The same, with one fault during each change | In 20 minutes no probe failed, and no run or round was lost |

Five masters finish 92% as many easy nights per second as three of release 0.7.0. The [journal](fault-histories.md) has the method, all runs and the checker's findings.

## The master's cost per task

`bench/java batch.MasterBenchmark OPTIONS` connects real workers to a real master over TLS on loopback, and runs tasks that
compute nothing. The figures are the master's CPU time per task, with release 0.2.0 on a busy 32-core machine with `-XX:ActiveProcessorCount=8`.

| Options | Scheduler thread | All threads |
|---|---|---|
| `--jobs 5` (1,000 workers, jobs of 20,000 tasks) | 7 µs | 51 µs |
| `--workers 50 --slots-per-worker 8 --owners 100 --tasks-per-job 100 --jobs 5` | 12 µs | 57 µs |

## Simulation

The simulation runs the real scheduler on a virtual clock. Except for the simulated sites, its figures are from release 0.2.0.
Links carry 180 MB/s, and machines differ in speed by up to 2x. A
message costs the scheduler thread 6 µs, twice what is measured above, and one of the four sender threads 48 µs, which is all
that it cost the 0.1.0 leader of 1,000 real machines. With these costs the master dispatches 81,000 tasks per second to
1,000 machines and 76,000 to 5,000 (`bench/java batch.SchedulerBenchmark throughput`). The argument `payloads` gives the
duration of a job on machines with two slots:

| Job | 400 workers | 2,000 | 10,000 |
|---|---|---|---|
| One 10 ms task per slot; 2 MB of input, summaries of 50 KB | 0.08 s | 0.12 s | 0.38 s |
| 1 s of work per slot, in 8 tasks | 1.6 s | 1.6 s | 2.0 s |
| 16 s of work per slot, in 8 tasks | 24.9 s | 24.8 s | 25.1 s |

### Simulated sites

`bench/java batch.ManyRunsBenchmark` simulates 81 ordinary nights, 10 large ones and three that stay open on 400 slots. The
shapes of their rounds are assumed, so only the comparison carries over.

| Nights arrive within | Shares | Ordinary nights: p50, p99 | Large nights: p50 |
|---|---|---|---|
| 10 s | `PROGRESS_PRIORITY` | 10.4 s, 34.4 s | 68.3 s |
| 10 s | Equal | 11.5 s, 44.1 s | 85.5 s |
| 300 s | `PROGRESS_PRIORITY` | 8.0 s, 27.1 s | 21.7 s |
| 300 s | Equal | 7.9 s, 27.4 s | 35.0 s |

### Simulated heuristic rounds

`bench/java batch.ShortRoundBenchmark` runs 200 rounds on 100 workers of 4 slots, with 60 ms for the driver. The solver divides
its LP and backtracking tasks in this way, and its other placement searches [after a stall](../docs/design/solver.md#width). Each cell is the utilization without faults, that with 5% of the workers killed every 10 s, and the p99 round under kills over the clean median.

| Work per slot | 1 task | 2 equal | 4 equal | 4 decreasing | 8 decreasing |
|---|---|---|---|---|---|
| 0.5 s | 69%, 65%, 1.31 | 69%, 68%, 1.04 | 76%, 75%, 1.04 | 82%, 81%, 1.09 | 85%, 84%, 1.03 |
| 2 s | 72%, 65%, 1.42 | 74%, 72%, 1.17 | 82%, 81%, 1.11 | 90%, 88%, 1.16 | 94%, 93%, 1.03 |
| 6 s | 73%, 58%, 1.50 | 75%, 71%, 1.23 | 82%, 80%, 1.12 | 91%, 87%, 1.17 | 96%, 94%, 1.03 |

`bench/scaling KILLED --clean CLEAN` makes the same comparison for two real runs, one of them under `master --kill-workers 0.05`.

### Simulated proofs

`bench/rounds OPTIONS` adds the real driver. By default there are 400 workers and a synthetic bound tree of 20 worker-hours
whose siblings are 10,000 times apart. Plan, merge and commit are assumed to take 200 ms. Efficiency is sequential work per
second over the workers' total speed, ramp-up and ramp-down included.

`PRICING` stands for `--pricing-tree DIR --bound-slack 1`, where `DIR` is a 0.1.0 run of `panigrahy_class1_1000_5_01`: a real
pricing tree of 10 million nodes, charged so that it takes 20 worker-hours. `--faults` runs 5% of the workers at a tenth of
their speed and kills 5% every 10 s; its figures vary by a few points with the schedule of the faults.

| Options | Efficiency | Utilization after ramp-up | Round: p50, p99, worst |
|---|---|---|---|
| `PRICING` | 95.8% | 96.0% | 10.3, 15.0, 15.0 s |
| `PRICING --faults` | 88.8% | 88.7% | 11.0, 18.6, 18.7 s |
| `PRICING --machines 1000` | 92.7% | 93.0% | 4.2, 12.4, 12.4 s |
| `PRICING --machines 1000 --slots-per-machine 2` | 86.5% | 87.8% | 2.0, 9.2, 9.4 s |
| none | 91.8% | 92.2% | 2.9, 10.9, 11.0 s |
| `--faults` | 83.6% | 83.5% | 3.3, 13.9, 14.9 s |
| `--skew 1000000` | 90.8% | 91.2% | 2.8, 9.5, 9.5 s |
| `--strategy MAIN_TREE --children 2 --skew 10 --node-cost 1000000` (1 ms nodes) | 91.1% | 91.8% | 3.6, 10.3, 10.5 s |
| The same with 1 s nodes | 42.0% | 43.4% | 6.2, 22.2, 22.3 s |
| `--hours 100000` (stops after 30 minutes) | 97.1% | 97.2% | 13.5, 14.8, 15.2 s |

- **Stale bounds.** On eight trees whose incumbent improves during the search, a run visits 0.52 to 1.14 times the nodes of a
  sequential search (`--cost-depth 50 --children 2 --seeds 8 --hours 5`).
- **Frontier and storage.** In the 30-minute run the frontier peaks at 1.5 MB and the store holds 105 MB. A main tree costs
  more, because each task's input is kept for replay: 114 MB for the 1 ms nodes above, which take 200 s.
- **Driver.** The real time of merge and plan with `PRICING` is 144 ms (p50) and 376 ms (p99) at 400 workers, and 215 and 440 ms at
  1,000, from a cold start on a machine with more runnable threads than cores. The driver keeps the frontier and the
  unfinished bound trees in memory, and nothing of the ledger.
