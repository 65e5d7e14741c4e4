# Figures of release 0.2.0

Later changes to the solver, the migration phase, the masters and the start of a command have outdated these. The machines and
terms are those of [performance.md](../docs/performance.md) and [scaling.md](../docs/scaling.md#hardware-and-method).

## Suites

`bench/run SUITE --workers 8 --deadline SECONDS --full`. Every result passes `verify --full`. Times are median / maximum
seconds over the proven nights, and those of `verify --full` over all nights.

| Suite | Deadline | Proven | Largest gap | Wall time | Worker-seconds | `verify --full` |
|---|---|---|---|---|---|---|
| 27 hosting fleets of 1,000 VMs, unseen seeds 4 to 6 | 60 s | 81 of 81 | 0 | 1.9 / 16 | 1.1 / 88 | 0.9 / 5.4 |
| The same, seeds 1 to 3, on which the solver was tuned | 60 s | 81 of 81 | 0 | 2.0 / 39 | 1.1 / 240 | 0.9 / 2.9 |
| The nightly suite: traces, published and synthetic instances of about 1,000 VMs, also tuned on | 120 s | 62 of 64 | 1 | 1.4 / 73 | 0.3 / 458 | 0.8 / 8.7 |
| The five-dimensional `new` and `panigrahy` instances of Mommessin, Erlebach and Shakhlevich that have no published optimum | 60 s | 42 of 47 | 1 | 2.0 / 49 | 3.0 / 283 | 0.8 / 45 |
| Narrow nights: 1,000 VMs with an LP value close to an integer, all of which 0.1.0 left open in 60 s | 300 s | 5 of 28 | 1 | 115 / 294 | 620 / 1,971 | 1.8 / 126 |

The fleets are from a reference generator outside this repository. `bench/generate DIR --suite hosting --seed 4 5 6` writes
[the same shapes](../docs/benchmarking.md#hosting-nights): all 81 are proven, in 2.0 / 20 s. The open nights of the nightly suite are
`uniform-bind5-k04` (248 hosts, bound 247) and `new_class1` (299 hosts, bound 298).
[400 workers](#narrow-nights) prove more narrow nights.

## Pool tree

Runs of the suites above whose optimum is one host above the rounded-up LP, or whose placement only the [pool tree](../docs/design/pool-tree.md) finds.

| Night | LP slack | Result | Wall time | Worker-seconds | `verify --full` |
|---|---|---|---|---|---|
| `new/class3_500_5_1` | 0.004 | 159 excluded | 14 s | 65 | 2 s |
| `new/class1_500_5_3` | 0.16 | 151 excluded | 22 s | 110 | 10 s |
| `new/class3_500_5_2` | 0.03 | 158 excluded | 30 s | 150 | 12 s |
| `new/class1_500_5_0` | 0.19 | 153 excluded | 49 s | 283 | 33 s |
| `panigrahy_class6_1000_5_23` | 0.26 | A placement on 447 | 115 s | 620 | 54 s |
| `new_class3_1000_5_13` | 0.03 | 313 excluded | 212 s | 1,341 | 126 s |

Sampled estimates for nights that stay open on 8 workers, in seconds of work: 8,900 for `new_class5_1000_5_24`, 12,500 for
`new/class5_500_5_0`, 136,000 for `new_class1_1000_5_04` and 2.3 million for `new_class4_1000_5_23`. They can be too low: on 400
cores, the first was still open after 5 minutes and 12,700 s of work in its tree.

## 10,000 VMs

The 27 hosting fleets at 10,000 VMs and seed 4, and `bench/generate DIR --shape heavy-tailed --vms 10000 --density 4 --seed 5`. Each had 32
workers and 5 minutes on the [400-core cluster](../docs/scaling.md#hardware-and-method), twelve at a time. All pass `verify --full`, within 54 s.
22 fleets are proven, in a median of 18 s. These stay open:

| Night | Hosts | Bound | LP estimate | Gap |
|---|---|---|---|---|
| `vps-shared` | 242 | 241 | 241.0 | One host |
| `series-noise` | 976 | 975 | 975.0 | One host |
| `cloud-overhead` | 1,397 | 1,396 | 1,396.5 | One host |
| `analytics` | 2,047 | 2,041 | 2,045.5 | 0.3% |
| `heavy-tailed` | 2,566 | 2,551 | 2,563.3 | 0.6% |
| `cloud-groups` | 1,159 | 1,134 | 1,158.6 | 2.2% |

In the last four the bound is the short side: no prover finds a tree that is small enough.

## Migration plans

`bench/migration-week` simulates seven nights on each of ten hosting fleets of 1,000 VMs. Each night every demand changes by a
Gaussian 2%, 1.5% of the VMs are replaced, and the last plan is the current placement. Release 0.1.0 ran with `--max-rounds 4` and its full budget for
moves. 0.2.0 ran on 8 workers with `--baseline`, which stops each search at that release's host count.

| Measure | Value |
|---|---|
| Moved VMs on the 65 nights with equal hosts | 8,185, against 11,915 (31% fewer); 8,847 rows with the intermediate moves |
| Plans that both replays accept | 70 of 70 |
| Plans that need temporary hosts | 16, with at most 9 |
| Sum of the lower bounds on moves | 32% of the moved VMs |
| Time of the phase at 1,000 VMs, 8 workers, cold | Median 4.0 s and at most 5.6 s, with about 17 of 32 cores busy |
| The same at 10,000 VMs, 8 workers | 22 s, one run |

The search was tuned on 18 of these nights.

After every demand of the 30 trace-derived nights changes by up to 1% (`bench/migrations BENCHMARKS DIR --workers 4 --deadline 60`),
3.8% of the VMs move on average, at most 5% on 19 nights, and 23% on the worst. These three figures are from the phase alone, on 8
slots, started from the stored placements of such a run.

## Peers

Hosts / bound after at most 60 s, one solver at a time on 8-core machines. Three of the one-worker runs shared a
machine. Timefold proves no bound.

| Night | Roundpack, 8 workers | CP-SAT, 8 threads | Roundpack, 1 worker | Timefold, 1 thread |
|---|---|---|---|---|
| `new_class1` | 299 / 298 | 342 / 256 | 299 / 298 | 324 |
| `new_class3` | 315 / 315 | 344 / 313 | 316 / 315 | 324 |
| `new_class4` | 376 / 376 | 405 / 359 | 376 / 376 | 391 |
| `new_class5` | 290 / 290 | 318 / 273 | 290 / 290 | 307 |
| `panigrahy_class1` | 254 / 254 | 275 / 253 | 254 / 254 | 261 |
| `panigrahy_class6` | 451 / 451 | 465 / 405 | 451 / 451 | 458 |
| `panigrahy_class7` | 419 / 419 | 439 / 407 | 419 / 419 | 427 |
| `panigrahy_class9` | 440 / 440 | 463 / 398 | 440 / 440 | 454 |
| `materna_large_1000_1` | 33 / 33 | 34 / 33 | 33 / 33 | 33 |
| `materna_small_1000_3` | 114 / 114 | 114 / 113 | 114 / 114 | 114 |
| `roadef_a2_2` | 98 / 98 | 98 / 96 | 98 / 98 | 98 |
| `roadef_a2_4` | 46 / 46 | 46 / 45 | 46 / 46 | 46 |
| `flavors120-bind5-k06` | 180 / 180 | 191 / 175 | 180 / 180 | 188 |
| `flavors30-bind5-k06` | 181 / 181 | 188 / 177 | 181 / 181 | 185 |
| `measured-bind2-k03` | 342 / 342 | 359 / 331 | 342 / 342 | 358 |
| `measured-bind5-k03` | 391 / 391 | 408 / 336 | 391 / 391 | 408 |
| `measured-bind5-k05` | 211 / 210 | 226 / 204 | 211 / 209 | 226 |
| `measured-bind5-k08` | 128 / 128 | 134 / 128 | 128 / 128 | 132 |
| `uniform-bind5-k04` | 248 / 247 | 268 / 247 | 248 / 247 | 255 |
| `uniform-bind5-k06` | 167 / 167 | 175 / 167 | 167 / 167 | 170 |
| `uniform-bind5-k10` | 101 / 101 | 104 / 101 | 101 / 101 | 103 |

## Against release 0.1.0

Both builds ran alternately on the same machine, three times each, with 8 workers and seed 7, on the fleets of seeds 4 and 5 and on
the nightly suite. *Hard* nights are those that 0.1.0 proves after round 1, and *easy* ones those that it proves in round 1. Of the 118
nights, 0.1.0 left 19 open and 0.2.0 3, none of which 0.1.0 proves. Figures are geometric means, as the range of the three repetitions.

| Nights | Wall time | That of 0.1.0 | Worker-seconds | Those of 0.1.0 |
|---|---|---|---|---|
| 46 hard | 3.1 s | 9.8-9.9 s | 3.2-3.3 | 37-38 |
| The 25 fleets among them | 2.4-2.5 s | 9.2-9.3 s | 1.9-2.0 | 34-35 |
| The 21 of the nightly suite | 4.0-4.1 s | 10.5-10.7 s | 5.9-6.1 | 41 |
| 53 easy: first repetition, and arithmetic mean of the worker-seconds | 1.3 s | 1.7 s | 0.7 | 0.7 |

`panigrahy_class1`, `new_class3` and `new_class5` take about as long as before.

## Commands

Wall seconds of whole commands on inputs that are proven quickly: medians of 3 runs planned for 400 workers, on one 8-core machine
that also runs the cluster. The last two columns are trace-derived nights of 1,000 VMs.

```
bench/commands --repeats 3 $(bench/generate easy --shape uniform --vms 100 1000 10000 --density 20 --binding 2) \
    bitbrains_medium_1000_1.vbp materna_medium_1000_0.vbp
```

| Command | 100 VMs | 1,000 VMs | 10,000 VMs | Bitbrains | Materna |
|---|---|---|---|---|---|
| `solve` | 1.29 | 1.35 | 3.01 | 1.37 | 1.51 |
| `solve --max-rounds 0` (input, plan and report) | 1.00 | 1.03 | 1.66 | 1.16 | 1.28 |
| `resume` from round 0 | 1.45 | 1.70 | 3.46 | 1.90 | 1.91 |
| `status` | 0.57 | 0.52 | 0.58 | 0.52 | 0.57 |
| `verify` | 0.66 | 0.74 | 1.28 | 0.75 | 0.86 |
| `solve --cluster` | 1.07 | 1.11 | 2.29 | 1.16 | 1.19 |
| Its worker-seconds | 0.00 | 0.02 | 0.77 | 0.01 | 0.01 |
| `solve --cluster --detach` | 0.82 | 0.89 | 1.08 | 0.89 | 0.81 |
| `fetch` | 0.98 | 1.39 | 2.74 | 1.38 | 1.28 |
| `list` | 0.76 | 0.74 | 0.76 | 0.79 | 0.68 |

On the three masters of the [400-core cluster](../docs/scaling.md#hardware-and-method), `solve --cluster` takes 1.02 to 1.05 s for
`bitbrains_small_1000_0` (five runs).

## Input options

Seconds of a cold `solve` to a proven optimum, and of `verify`, at 20 VMs per host with 4 workers: `bench/input-options DIR --repeats 1`
on an 8-core machine.

| Input | 100 VMs | 1,000 VMs | 10,000 VMs |
|---|---|---|---|
| Plain CSV | 1.0 / 0.7 | 1.3 / 0.8 | 3.3 / 1.4 |
| Semicolons and decimal commas | 0.9 / 0.6 | 1.2 / 0.7 | 3.1 / 1.2 |
| Units | 1.0 / 0.6 | 1.3 / 0.8 | 3.3 / 1.3 |
| `--column`, with 100 unused columns | 1.1 / 0.6 | 1.4 / 0.8 | 4.1 / 1.3 |
| Overcommit, headroom and spare hosts | 0.9 / 0.5 | 1.0 / 0.8 | 3.2 / 1.3 |
| Affinity groups | 1.0 / 0.6 | 1.2 / 0.7 | 3.6 / 1.4 |
| Anti-affinity groups | 1.1 / 0.6 | 1.3 / 0.8 | 3.2 / 1.2 |
| Current hosts, with the migration phase | 1.1 / 0.7 | 4.3 / 0.9 | 27.8 / 1.6 |

## Hard nights

`./roundpack solve FILE --cluster ... --workers N --seed 7` on 400 cores. The 16 nights are eight fleets of seed 4 and eight of the
nightly suite, all of which 0.1.0 proves after round 1. 0.2.0 ran each twice, and 0.1.0 once, on the same machines.

| | 8 workers | 400 workers | 0.1.0 on 400 |
|---|---|---|---|
| Wall time, geometric mean | 3.6 s | 3.7 s | 8.3 s |
| Worker-seconds, geometric mean | 5.1 | 15 | 273 |
| Worker-seconds, sum | 441 | 6,803 | 21,664 |

Most of these nights end in two rounds, before a run uses more than 8 slots. 400 workers gain most on `analytics` (9 s
against 12 s), and lose most on `new_class4` (8 s against 6 s). On `new_class3` they take 18 s, where 0.1.0 took 12 s.

## Narrow nights

The six [narrow nights](#suites) with the least LP slack among those that 8 workers leave open, on 400 cores
with one master and a deadline of 5 minutes. The proofs pass `verify --full`, in 93 to 147 s on 8 cores.

| Night | Hosts | Bound | Wall time | Worker-seconds |
|---|---|---|---|---|
| `measured-bind5-k05-s303` | 203 | 203 | 36 s | 6,584 |
| `measured-bind5-k05-s305` | 202 | 202 | 37 s | 7,336 |
| `measured-bind5-k05-s308` | 206 | 206 | 34 s | 6,264 |
| `measured-bind5-k08-s301` | 126 | 125 | Deadline | 80,984 |
| `measured-bind2-k03-s307` | 339 | 338 | Deadline | 73,467 |
| `measured-bind5-k08-s307` | 125 | 124 | Deadline | 80,490 |

## An open night

`new_class4_1000_5_15` for 100 s, summarized by `bench/scaling`. Every run ends at 383 hosts with a bound of 382, so the
additional work of more workers gains nothing here. The first two rows ran beside other nights on a cluster with one master.

| Workers | Utilization | Work units per second and worker | Round: p50, worst | Overhead: p50, worst |
|---|---|---|---|---|
| 32 | 69% | 5.9e8 | 5.4 s, 12.7 s | 90 ms, 120 ms |
| 128 | 61% | 4.8e8 | 6.0 s, 20.5 s | 87 ms, 131 ms |
| 400 | 62% | 4.8e8 | 6.2 s, 15.7 s | 81 ms, 123 ms |
| 400, with `master --kill-workers 0.05` | 46% | 3.2e8 | 8.2 s, 23.7 s | 105 ms, 190 ms |

Three quarters of the slots run one undivided task per round, so a round waits for the slowest machine, and for the whole
retry of a lost task.

## Many nights at once

The measured load is the 81 fleets of seeds 4 to 6, ten fleets of 3,000 and 10,000 VMs, and three narrow nights, submitted to 400
cores within 10 s. The leader was killed about 7 s after the first submission, and not restarted.

| | 0.2.0 | 0.1.0 |
|---|---|---|
| Ordinary nights proven within 90 s | 80 of 81 | 49 of 81 |
| Their time from submission: p50, p99 | 1.7 s, 30 s | 6.6 s, 77 s |
| Proven ordinary nights per hour | 5,561 | 1,835 |
| Large nights proven | 6 of 10 | 0 of 10 |
| Failed runs and missed deadlines | 0 | 0 |
| The second leader's use of 8 cores: mean, peak | 10%, 69% | 18%, 78% |
| Its peak heap, garbage included | 484 MiB | 2,634 MiB |

The ordinary night that stayed open is a `services-interference` fleet, at 74 hosts with a bound of 73.

## Memory

Three masters and a worker with 4 slots on one machine, each with `-Xmx4g`. The hosting nights `services-spread` and
`analytics` ran one after the other, for up to 30 s each. Each cell is the peak resident set (`VmHWM`), then the largest heap
after a collection. The resident set follows the heap limit more than the need. [operations.md](../docs/operations.md#memory) has the
sizing rules.

| VMs | Leader | Follower | Worker |
|---|---|---|---|
| 1,000 | 310 MiB, 34 MiB | 280 MiB, 32 MiB | 1,180 MiB, 85 MiB |
| 10,000 | 650 MiB, 28 MiB | 310 MiB, 33 MiB | 1,280 MiB, 363 MiB |

## Round overhead

On three masters and 8 slots on one machine, the median round of `new_class1` with `--max-budget 20ms` has an overhead of
9 ms: 2 ms to plan, 6 ms to merge and 1 ms of the commit that the next job does not overlap.
