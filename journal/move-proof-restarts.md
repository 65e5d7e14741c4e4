# Restarts in the proof of the moves, and the effort that is left

**Problem.** On the 194 nights of up to 1,000 VMs of `bench/generate-midnight --nights 200 --clients 1 --seed 6102`, the bound was 68% of the moves, and a night with 60 moves took 25 to 35 worker-seconds.
It was unknown whether the plans or the bounds were poor.

"Work" is in work units, as seconds. Figures are single runs of `bench/java moves.MovePhaseBenchmark`, which replays the phase from stored incumbents, or of one of its steps. These nights were also used for tuning.

## The estimate was right

| Night | Plan | Estimate | Bound after one exact pass | After two | After four |
|---|---|---|---|---|---|
| `compute-optimized` | 92 | 88.8 | 0 | 83 | 89 |
| `memory-optimized` | 106 | 101.4 | 72 | 94 | 100 |
| `cloud-groups` | 80 | 74.3 | 44 | 65 | 73 |
| `dedicated-overhead` | 26 | 24.8 | 0 | 9 | 24 |

The wrong guess had been that the heuristic estimate is far above the relaxation. It is within a move or two. But the heuristic pricing misses a few sets of four to eight VMs that fill a host unusually well.
In the first pass on `compute-optimized`, the same three VMs raised all eight hosts that were inspected, by about a move each. Adjusting the prices for one such column costs almost nothing, and not doing so costs a move on every host.

## Options

On eight nights of 1,000 VMs whose estimates add up to 506, with 4 s each:

| Design | Bound | Work | Kept |
|---|---|---|---|
| Adjust the prices and restart after each tree that finds a better column, while the projected loss pays for the repeated trees | 491 | 13.5 s | |
| Only after five trees, with a higher proximity | 492 | About 12 s | Yes |
| Also offer each such column's foreign VMs to all other hosts | 491 | 13.0 s, against 13.3 s | No |
| No heuristic pricing after an adjustment (six of the nights) | Equal | 27% more, with twice the restarts | No |

A proof then takes about three passes' work in all, and reaches 97% of the estimate. Parts in several tasks cannot adjust common prices, so they follow a task that has seen 16 trees in a row confirm them.

The parts of a proof beside the shards have no such task before them, so each repeats the same short series of restarts. On `memory-optimized` with 3,000 VMs, 0.6 s of that raised the bound from 64 and 102 to 196 and 195, with two seeds.

**One tree for all hosts.** At high prices every host is worth about as much as an empty one, so all trees seemed to repeat that host's search. Splitting each claim by its first own VM, and leaving the rest to the empty host's tree, took
0.4 to 1.0 times the work on four nights with large trees, and twice the work on two with small ones. That does not pay for a new proof rule.

**The price of a host.** The trees' work is about proportional to it, and halving it costs 12% to 15% of the bound. A pass now measures five trees and lowers the price before it starts, where it used to widen its margins when it was late, which often proved
nothing. The first version derived its allowance from the lowered estimate, and so lowered the price again and again: `analytics` ended at 132 of 206.

## Effort

With the plans that near their estimates, and [the opening's auction adapting its pressure](move-completion.md), the rounds after the opening save 3% of the cost. So a saved move is now worth 0.6 s and not 1.5 s, the rows of the trade-off table have an eighth of a task and not a third,
and the cold second proof, the memory task of round 3 and branching above 100 items are gone.

| Further change | Effect by itself | Kept |
|---|---|---|
| Searches from the best plan only while no auction has placed every VM | The wrong guess was that a complete plan cannot be improved on a tight night. One such auction led from 425 to 392, from 269 to 251 and from 165 to 129 | No |
| They also run for every poor plan | 30 fewer rows on six tight nights, for 54 s more | Yes |
| The auction's pricer in column generation too | Equal bounds on nine nights with 7% less work. `HostPricer` and `RankedItems` are deleted | Yes |
| An opening of 1.4 s, and 2.8 times the earlier one at 200 VMs | Its steps for memory and for the trade-off table grew with it, and 50 nights near the median took 17% more work than in 0.7.0 | With those steps at their earlier work |

## Result

[figures-0.7.0.md](figures-0.7.0.md#migration-plans) has the figures of the 194 nights. Before these changes and those of the auction, a run on a busy cluster had 4,994 rows, a bound of 3,415 and nine plans with a temporary host.
Other nights, of which only the first nights had an effect on a parameter:

| Nights | Before: rows, bound, work | Now |
|---|---|---|
| Four of `bench/generate --suite mixed --vms 1000 --seed 77` | 932, 819, 48 s | 929, 861, 26 s |
| The 13 of [move-bound.md](move-bound.md), against 0.7.0 | 2,741, 2,503 | 2,742, 2,467, 94 s |

**A fifth fewer moves is out of reach.** The bound shows that at most 18% can still be saved on these nights, and the estimates suggest about 10%. Most of that is on the tight nights, whose trees are also the largest: all of `analytics` at 1,000 VMs
takes 36 s at its converged prices. A stronger bound also costs the client more, since `solve` searches every tree again.
