# Which kinds of task and which solvers earn their lines

## Problem

Release 0.2.0 had 13 kinds of task, seven LP solvers, two cut separators and 58 parameters in 16,148 lines of `solver/packing`. No
measurement said which kinds the others can replace. The aim was 2,500 lines fewer, with no instance lost and no suite more than 5% slower.

All runs had 8 workers on an otherwise idle 8-core virtual machine, and compared runs shared a machine unless they are listed by seed.

## Leave one out

Release 0.2.0 with `disabled_kinds`, seed 0, against the same build with all kinds. Deadlines were 45 s for the fleets of 1,000 VMs (generator
seeds 1 and 2), 75 s for those of 10,000, 80 s for the nightly suite and 50 s for `narrow`, and at most four times the full portfolio's time plus 10 s.
That portfolio proved 54 of 54, 21 of 27, 62 of 64 and 1 of 28. A kind was left out only where it had run. Apart from the three dives and the cut
prover, kinds were left out on a part of the fleets and of `narrow`, and a few of the slowest runs are missing.

A cell is *instances: change of the proven count, change of the summed gap, ratio of wall times where both prove* (geometric mean).

| Left out | Fleets, 1,000 VMs | Fleets, 10,000 VMs | Nightly | `narrow` |
|---|---|---|---|---|
| `opening` | 25: 0, 0, 1.68 | 8: 0, +9, 1.46 | 61: 0, 0, 1.62 | 7: -1, +1 |
| `count_prover` | 2: -1, +1, 2.46 | 4: -1, +139, 1.23 | 3: 0, 0, 0.70 | 3: 0, -1 |
| `pricing_prover` | 2: -2, +7 | 4: -2, +24, 0.83 | 10: -4, +27, 0.91 | 6: -1, +15 |
| `repair` | 2: -2, +18 | 2: -1, +11 | 2: -2, +8 | 4: 0, +15 |
| `root_tree` | 16: 0, 0, 1.54 | 7: -1, +92, 1.23 | 20: 0, +42, 1.07 | 7: -1, +1 |
| `root_lp` | 2: 0, 0, 0.82 | 5: 0, +6, 1.21 | 13: -1, +2, 1.10 | 7: -1, +2 |
| `local_search` | 4: 0, 0, 0.95 | 13: -2, +2, 1.02 | 16: -1, +1, 0.94 | 13: -1, +1 |
| `backtracking_dive` | 6: 0, 0, 1.68 | 19: +1, +18, 1.01 | 16: -1, +1, 1.60 | 24: -1, 0 |
| `recombination` | 1: 0, 0, 0.88 |  | 7: -1, +1, 0.93 | 25: -1, +1 |
| `staged_dive` | 2: 0, 0, 0.94 | 5: 0, 0, 0.96 | 7: -1, +1, 0.93 | 25: -1, 0 |
| `cut_prover` | 2: 0, 0, 0.77 |  | 7: -1, +1, 0.99 | 28: -1, +1 |
| `pool_tree` |  |  | 4: 0, 0, 0.88 | 3: 0, 0 |
| `packing_tree` |  |  | 1: 0, 0, 0.86 | 2: 0, 0 |
| None, with another seed | 34: 0, 0, 0.94 | 22: -1, +1, 0.97 | 42: 0, 0, 1.00 | 20: 0, 0 |

The two trees share one name in `rounds.jsonl`, so their rows count the instances on which either ran. `packing_tree` stays because it is the complete
search. The pool tree's instances need more than these deadlines, or had the cut prover in its place.

One seed misleads. Nearly every row loses `measured-bind5-k05` and `measured-bind5-k03-s305`, because seed 0 is lucky on both. So the
candidates ran on ten more seeds. Cells are the proven runs of ten and their mean wall time, with the deadline for an open run.

| Instance, deadline | All kinds | No staged dive | Nor cut prover | And finer recombination |
|---|---|---|---|---|
| `measured-bind5-k03`, 96 s | 10, 18 s | 10, 16 s | 10, 22 s | |
| `panigrahy_class1`, 96 s | 10, 28 s | 10, 26 s | 10, 21 s | |
| `new_class3`, 96 s | 10, 31 s | 10, 32 s | 10, 29 s | 10, 29 s |
| `new_class5`, 96 s | 10, 14 s | 10, 12 s | 10, 10 s | 10, 10 s |
| `measured-bind5-k03-s305`, 60 s | 6, 49 s | | 5, 43 s | 2, 54 s |
| `measured-bind5-k05`, 200 s | 5, 159 s | | 4, 185 s | 4, 165 s |
| `measured-bind5-k05-s307`, 200 s | 10, 81 s | | 10, 99 s | |
| Its placement within 60 s | 6 | 7 | 5 | 8 |

## What was removed

| Change | Lines | Why |
|---|---|---|
| The staged dive's beam search (3144f30) | About 1,040 | Recombination finds the same placements with its slots, though less often on `measured-bind5-k03-s305`, and later on the two `k05` instances. |
| `cut_prover`, with `CutSeparator` (a86b4cb) | 401 | The pool tree proves `measured-bind5-k03`, 4 s later. The pricing tree no longer knows cuts. |
| The interior-point master (850afb9) | 373 | Only the pool tree's root still used it. |

The cut prover had one use that nothing replaces: a bound above the rounded-up LP while the incumbent is two hosts above it. The pool tree aims only at
one host below the incumbent. `new_class1_1000_5_45` (LP 288.96, 291 hosts) therefore ends with the bound 289, not 290.

We expected the pool's core to need four-digit prices. Mean wall seconds of three seeds say otherwise:

| Pool tree on | 0.2.0 | Without the two kinds | And with the proximal master's prices |
|---|---|---|---|
| `class3_500_5_1` | 14 | 12 | 12 |
| `class1_500_5_3` | 25 | 23 | 24 |
| `class3_500_5_2` | 33 | 32 | 34 |
| `class1_500_5_0` | 53 | 49 | 53 |
| `measured-bind5-k03` | 18 | 23 | 25 |
| `panigrahy_class1` | 24 | 21 | 20 |

The last two columns also compute the pool's prices with a host value of 2^24, not 2^30. Filters store them times 64, so the certificate formats are unchanged.
A pool's definition still stores its cuts as `SubsetRowCut`. One stored format would need a new proof rule, while the verifier must keep the old one.

## The ejection search and the sequential fill

The ejection search had 1,012 lines. We first removed it without a replacement (2997ba2, restored in 8284fb5). The fleets and the nightly suite then took 0.98 to 1.00
times as long, because LP rounding now closes the instances that it was built for. But of 20 generated fleets of 10,000 VMs at 20 and 25 per host,
0.2.0 proves all within 35 s and that build 10. The four suites have no such fleet.

Two things made it win there. A step of the overload search scans 1.6 million exchanges in 2.4 ms, so 400 hosts get one step each per second, while the
ejection search looks only at exchanges of nearly equal price. And it exchanges with unassigned VMs, at weights that follow each resource's slack, so only one host
must fit. Its index, its price schedule and its controller only served those two.

The heuristic pricer already exchanges VMs of one pattern with a set ranked by price. `SequentialFill` (cb9b0f01) calls it once per host, and derives the weights from
the slack that is left, which needs no controller. The first prototype closed as many of 24 generated fleets of 10,000 VMs in 2 s of work as the ejection search in 4 s.

*Waste* is the geometric mean of the hosts that a fill loses before its last hosts, on 6 to 15 such fleets in 0.7 to 2 s. Rows have different baselines.

| Change, by itself | Waste before | After | Kept |
|---|---|---|---|
| The walk accepts a loss of 0.0005, not 0.05 | 0.34 | 0.26 | Yes, as no loss at all |
| Weights by the inverse of the slack, not its power -0.75 / -0.5 | 0.41 / 0.55 | 0.34 | Yes |
| A random VM in 30% of the moves, not 10% / none | 0.41 / 0.56 | 0.35 | Yes, as 40% |
| In 70% / all of the moves, not 40% | 0.28 | 0.30 / 0.37 | No |
| New weights after 2% / 10% of the remaining hosts, not 5% | 0.34 | 0.34 / 0.35 | 10% |
| Three times the work per move | 0.41 | 0.41 | No |
| A convex price term of 0.01 | 0.45 | 0.41 | Yes, as 0.015: `archetypes` at nine per host ends 1 host above its volume, not 8 |

The fill is poor on catalogue sizes and large anti-affinity groups, where the overload search is good. So they alternate. Of 16 dense fleets, hosting and generated, 1.7 s of work closed:

| Division of the opening | Closed | `services-spread` |
|---|---|---|
| The overload search for 1 s, then the ejection search | 4 | One host short |
| The overload search alone, removing a quarter of the gap at a time | 4 | 0.8 s |
| Both in turn, from 0.15 s, one host at a time | 11 | Two hosts short |
| The same, a quarter of the gap at a time | 11 | One host short |
| The same, from 0.3 s (kept, with twice that for the fill) | 11 | 1.4 s |
| The overload search until one host takes 0.09 to 0.22 s | 11 of 13 of them | One host short |

Whole runs on 8 simulated workers, in seconds of work on the critical path. Of 83 fleets and nightly instances, none ended worse. These were also the tuning set.

| 10,000 VMs | Ejection search | Sequential fill |
|---|---|---|
| Four shapes at 14 per host | One proven in 2.9 s, three open after 13 s | 0.8 to 0.9 s |
| The same at 20 and 25 per host | 0.9 to 8.3 s, median 8.0 s | 0.8 to 1.0 s |
| `uniform` at nine per host | 27 s | 15 s |
| `services-spread`, `vps-shared` | 7.6 s, 7.5 s | 1.5 s, 0.8 s |
| `services-interference` | 4.9 s | 8.4 s |

On 16 fleets of an unseen seed, at 5 to 25 per host, 6 s of local search alone closed 9 against 8, and none ended worse. Six that had taken 4.7 to 5.2 s took 0.8 s.
The fill cannot find exact fits: it leaves `triplet_classF` three hosts above the optimum that the ejection search reached in 0.33 s. Whole runs round the LP there, in 0.1 s either way.

## What stayed

**The two primal simplex solvers** (3babb68, removed in 376089a), on a busy machine:

| Replacement | Lines saved | Cost |
|---|---|---|
| `DualSimplex` for `SimplexMaster` | 90 | With both replacements, three to four times the work per node on the Hard28 instances 359, 40, 14 and 119. Of eight small instances, 4 closed in 14 s, against 6. A new column makes the basis primal infeasible at its upper bound. |
| `NodeLp` for `KnapsackRelaxation` | 100 | 102, 64, 12 and 64 µs per solve against 29, 36, 5 and 64, at equal duals, and a cycle between two packages. |

**The staged dive's LP stages.** We first removed the whole kind, since no suite lost by it. Generated fleets of 10,000 VMs at nine per host did, so the
stages came back for the instances that recombination does not take. Hosts after 150 s, or seconds to the optimum:

| Shape | 0.2.0, three seeds | Without the kind | With its LP stages, three seeds |
|---|---|---|---|
| `archetypes` | 1,112, 1,112, 1,113 | 1,114 | 1,112, 1,112, 1,113 |
| `heavy-tailed` | 1,103 each | 1,104 | 1,103 each |
| `uniform` | 42, 40, 60 s | 102 s | 46, 42, 54 s |

**The recombination's constants.** Eight members and steps of 8% (56f930b, since reverted) were to make up for the beam. On one core, 30 s of work then left
the mean estimate of `measured-bind5-k05` 0.04 to 0.11 hosts above the target, against 0.14. Whole runs gained nothing: see the last column above, and 8 against 10
of 19 further seeds on `measured-bind5-k03-s305` in 90 s. The estimate is a poor measure to tune on. Counting successes instead later
[won those instances back](accumulating-search.md#large-vms-first-and-more-accurate-dives).

## The strategy

The conditions and weights of all kinds moved to the table `Escalation`, and 36 parameters became constants. The work units of every round were
unchanged on three instances. An upgraded run drops its hints and open bound trees ([stored-runs.md](stored-runs.md)), so the removed messages need no reader.

## The first result

Before the sequential fill, `solver/packing` had lost about 1,800 lines, 54 of them by moving the record conversions to `model`. That missed the aim by 700.

The table has commit 8d76abe against 0.2.0, with seed 0. That commit lacks the staged dive's LP stages and has the finer recombination. It also has
unrelated changes outside the solver, which wall times include and work units do not. Every result of it passed `verify --full`. Ratios are geometric means
over the instances that both prove, and work has 0.3 s added.

| Suite | Deadline | Proven, 0.2.0 | Proven now | Summed gap, 0.2.0 | Now | Wall time | Work |
|---|---|---|---|---|---|---|---|
| 54 fleets of 1,000 VMs, unseen seeds 21 and 22 | 60 s | 53 | 53 | 1 | 1 | 1.04 | 1.00 |
| 27 fleets of 10,000 VMs, unseen seed 21 | 120 s | 23 | 23 | 23 | 19 | 1.07 | 0.98 |
| Nightly | 120 s | 62 | 61 | 2 | 3 | 1.03 | 1.01 |
| `narrow` | 300 s for ten, 100 s for the others | 4 | 4 | 24 | 25 | 1.54 | 1.58 |

- The nightly suite loses `measured-bind5-k05`. Release 0.2.0 proves it within 120 s on seed 0 and on 2 of 10 other seeds.
- The ratio of `narrow` is one instance, `measured-bind5-k03-s305`, at 145 s against 21 s. The other three take 374 s against 398 s. Its larger gap is `new_class1_1000_5_45`.
- With the LP stages, seven of the slowest fleets of 10,000 VMs ran again: the same four are proven, at 1.04 and 1.00, and the summed gap is 20 against 22.

## Result

The fill removed 852 more lines, and the dives' tuning added 35. So this work removed about 2,620 lines, or 2,565 without the moved ones. Other work added about 1,490,
which leaves 15,022 of the former 16,148.

The table has commit b23257fc against 0.2.0, with solver seed 41 and fleets of unseen seeds. That commit also has better count trees, pool trees and start-up, so the gains are not this entry's alone.
Four runs shared a 32-core virtual machine, each on 8 cores, and the two builds alternated by suite. Its host was busy during the first and third rows, so their work ratios are more reliable than their wall times.
The builds ran `narrow` on different machines, and 18 of its results are from c6d3a114. Ratios are as above.

| Suite | Deadline | Proven, 0.2.0 | Proven now | Summed gap, 0.2.0 | Now | Wall time | Work |
|---|---|---|---|---|---|---|---|
| 54 fleets of 1,000 VMs, seeds 41 and 42 | 60 s | 53 | 53 | 1 | 1 | 0.77 | 0.97 |
| 27 fleets of 10,000 VMs, seed 41 | 60 s | 18 | 20 | 204 | 17 | 0.60 | 0.42 |
| Nightly | 120 s | 61 | 62 | 3 | 2 | 0.71 | 0.83 |
| `narrow` | 100 s | 1 | 3 | 27 | 26 | 0.87 | 0.59 |

Every instance that 0.2.0 proves is still proven, and no bound of one build exceeds a placement of the other. The new results pass `verify --full`, except that those of `narrow` had only `verify`.
The ratios of `narrow` are one instance. Four open instances end worse on this seed:

| Instance | Hosts / bound, 0.2.0 | Now |
|---|---|---|
| `database-replicas`, 10,000 VMs | 2,328 / 2,327 | 2,330 / 2,327 |
| `compute-optimized`, 10,000 VMs | 969 / 968 | 969 / 967 |
| `storage-clusters`, 10,000 VMs | 2,119 / 1,968 | 2,121 / 2,117 |
| `new_class1_1000_5_45` | 291 / 290 | 291 / 289 |

The three instances that the first result had lost or slowed, in wall seconds to the proof. Seeds 100 to 102 ran before e62e0d1c, on separate 8-core machines. These samples are small,
and the dives were tuned on these instances and their variants.

| Instance | 0.2.0, the ten seeds above | 0.2.0, seed 41 | Now, seed 41 | Now, other seeds |
|---|---|---|---|---|
| `measured-bind5-k05` | 5 within 200 s, mean 159 | Open at 120 | 76 | 77, 84, 105 (100 to 102) |
| `measured-bind5-k05-s307` | 10, mean 81 | 67 | 59 | 78, 88, 96 (100 to 102), of which the bound takes longest |
| `measured-bind5-k03-s305` | 6 within 60 s, mean 49 | Open at 100 | 35 | 32, 33 (42 and 43) |
