# Dividing the discount of a pricing tree

## Problem

At 10,000 VMs without size classes, the bound ended 6 to 15 hosts below the LP. The journal took that for a law: a tree grows with the sixth
power of 1 / slack. But the tuner's constants came from nights of 1,000 VMs, where the slack is under one host. With a slack of five, one step of 6% puts 0.17
hosts on the few dozen types that dominate one sample. A far smaller discount removes them from the tree, so most of the slack was wasted,
and the next steps took it back from the types that still needed it.

## Options

`analytics` of generator seed 4, with an LP of 2,045.7 after 130 s on 8 slots, and 4.65 hosts of slack. Cells are sampled sizes of the tree in seconds of
work, after 4 s and after 12 to 16 s of tuning. Single runs; two samples of one tree can differ threefold. We tuned on this night.

| Change, by itself | 4 s | 12 to 16 s |
|---|---|---|
| None: steps of 0.06 toward the frequencies, 300 samples per stratum, 60% of the slack | 390,000 | 360,000 |
| 80% of the slack | 2,700,000 | 3,200,000 |
| 123 multiplier vectors instead of 59 | 160,000 | 120,000 |
| 1,200 samples per stratum | 570 | 630 |
| Steps of 0.02 / 0.005 | 4,900 / 16 | 370 / 8.1 |
| Steps of 0.02 toward the square roots of the frequencies | 5.4 | 3.9 |
| Steps of 0.02 toward frequencies that are capped at 0.002 | 15 | 11 |
| Steps of 1 / (n + 10), square roots, 600 samples | 1.2 | 0.29 |

We did not believe the last row, and searched its tree: 0.4 s, without a counterexample. Square roots had been tried at 1,000 VMs, and changed nothing there.

With 2.65 hosts of slack and those settings, after 12 s: 40%, 60%, 75% and 85% of the slack gave 1,600, 430, 170 and 100 s; fourth roots 160 s and the power 0.75 1,100 s
against 200 s; 123 vectors 190 s against 430 s, at twice the cost of a node's setup. We kept 75%, which leaves the threshold something for patterns that the LP missed.

| Other nights, after the full tuning | Slack | Before | After |
|---|---|---|---|
| `heavy-tailed`, 10,000 VMs at 4 per host | 9.7 | 5,200 | 45 |
| The same | 4.7 | 1,300,000 | 24,000 |
| `measured-bind5-k05` | 0.59 | 29 | 19 |
| `measured-bind5-k05-s301` | 0.31 | 1,100 | 780 |
| `analytics`, 1,000 VMs | 0.22 | 36 | 33 |
| `archetypes`, 1,000 VMs at 6 per host | 0.96 | 0.17 | 0.11 |

A prover has time for about 60 steps, and the next 150 gain another factor of ten. So the shares now travel in the hints, summed over each round's provers. We did not
measure that by itself.

## What it broke

The first whole run was worse for 116 s. The early provers failed, which raised the admitted size, so the first tree took 79 s of work to repair, on prices that
were still moving, and kept the bound at the volume. The tails of the trees then waited 12 s per round for the heuristics. Now large trees wait for a drift
below 1% of the excess, and a short tree keeps its rounds to itself until it has used its estimate.

We first blamed the failures on the prover's lowering its target one host at a time. That is now proportional, but it did not help. A prover of 5 s had time for
only five steps, because the first selection of multipliers used the larger samples, and scaled-up shares from five samples are worse than none.

| The bound of one such prover, two seeds | |
|---|---|
| The old tuner | 2,027 and 2,026 |
| Shares scaled to a sum of 1 | None |
| Small samples for the multipliers | 2,025 and 2,026 |
| That, and steps of 1 / (n + 10) without scaling | 2,033 |
| That, and three quarters of the budget for tuning instead of half (kept) | 2,037 |

## Results and what is left

On the tuning night, 8 slots reached a bound of 2,043 after 92 s of virtual time, where 300 s had given 2,037. [figures-0.7.0.md](figures-0.7.0.md#10000-vms) has other seeds.

On `analytics` of seed 41, 8 workers spent eight rounds without a proposal for the last host. A bound that moves shortens the rounds, and provers of 5 s found no tree
within the limit; the first of 11 s found one of 200 s. A least budget that grows with the failures should save those 100 s. It was not tried.

On `heavy-tailed` the LP estimate still fell by 0.1 per round on 20 slots, and the placement was three hosts above it. Both would have to improve for a gap of 0.15%.
