# Letting the placement search accumulate

## Problem

A long run repeated independent dives, and the staged dive restarted from the root. On the `narrow` nights, whose LP is 0.3 to 0.7 hosts below
the target, the question was whether rounds that build on each other reach it.

Success on those nights is too rare to tune on. So we removed two VMs from each of eight nights (six `narrow`, `new_class3` and `new_class4`) to
set the slack about 0.15 hosts above the cover that belief propagation predicts ([last-host.md](last-host.md)), and counted successes on one core.
The score is the geometric mean of the count plus 0.5, so 0.5 is none. With so few successes, differences under a factor of 1.4 are noise.
The losing designs are in the commit "Keep the placement prototypes that lost" (d487e1a).

## Designs

| Design | Class | Score in 20 s | With about 0.12 hosts more slack |
|---|---|---|---|
| Backtracking dive | `TunableDive` | 0.57 | 2.6 |
| The same, with an exact cover from all patterns within the slack, at 70 / 110 VMs | `ExactCover` | | 2.1 / 2.1 |
| The same, below ten random Apart decisions, as at a node of the packing tree | `PopulationDive` | | 1.8 |
| Release the hosts of the highest reduced cost, dive again, keep the lower LP of the last 120 VMs | `HostRepacking` | 0.57 | 3.0 |
| The same by free energy, with belief propagation | `FreeEnergyRepacking` | 0.57 to 0.98 | 2.6 |
| Staged beam search, in one task | | 1.27 | 1.6 |
| Belief propagation with reinforcement in place of the beam | `ReinforcedBeliefDive` | 0.91 to 1.13 | 3.7 |
| Recombination of 12 dives | `PopulationDive` | 1.94 in 30 s | 3.9 |

- **Exact repacking** adds nothing. It finishes only where the repair of the rounded LP succeeds anyway.
- **Repacking the worst hosts** accumulates, but stalls. On `new_class3` it lowers the loss at 120 VMs from 0.51 to 0.39 in 5 s, and no further. By free energy
  it gains only 0.03 to 0.05. Repacking 200 VMs cannot repair a choice that involves all 1,000.
- **Dives from tree nodes** are dives with fewer options. A few decisions say nothing about where a placement is.
- **Reinforcement** seemed a breakthrough: in 0.1 s it covers all but 10 to 20 VMs at a loss of 0.2. But the VMs left are the hard ones, and its
  stopping rule alone set their number. It is as good as the beam, so the beam stays.

Recombination is the only design that went on improving with more work, and it runs on the LP alone. Loss of the population at 60 VMs on
`new_class1_1000_5_24`: 2.1 from independent dives, 1.1 to 1.3 after 50 s.

## Tuning the recombination

| Change | Effect |
|---|---|
| Measure the estimate at 150 VMs | The estimate falls far below the slack with no success: the population evolves toward fractional remainders. |
| At 60 VMs | Score 1.94 against 1.23. Populations still converge on remainders whose LP equals the target and that have no placement. |
| Mean of the estimates at 90 and 25 VMs (kept) | The first success on `measured-bind5-k03-s305` itself, in 15 s. |
| 4 or 8 random parents, not all 24 | 1.98 and 1.45 to 1.98, against 1.43 |
| Inherit 70% of the hosts, not 50% | 0.57 against 1.23: the population converges at once. |
| A child replaces its first parent, not the worst member (kept) | `new_class3` in 16 and 21 s with 16 members, against 39 and 80 s with 40 |
| 64 members | Converges later, to the same estimates |

Every variant stalls after 500 to 1,000 children, so a stalled population is discarded.

## Across tasks

Score in 48 s of work with 16 members:

| Use of the tasks | Score |
|---|---|
| Eight tasks of 1.5 s per round share a population; the merge keeps the best child of each member | 0.80 |
| Four tasks of 3 s | 0.89 |
| The same, each on its own four members | 0.99 |
| One population per task (kept, up to eight) | 1.73 |

The first row was the first implementation, and in simulated runs of 30 s on 8 workers it gained nothing over the staged dive alone. A member takes
dozens of improvements in sequence, and a merge keeps only one task's.

## The `narrow` nights themselves

Six nights with 0.31 to 1.04 hosts of slack stayed open under each of eight settings in 150 to 200 s on one core: `new_class1_1000_5_24` and `_45`,
`new_class4_1000_5_15`, `new_class5_1000_5_13`, `uniform-bind5-k04-s304` and `-s305`. Their populations stalled 0.05 to 0.5 hosts above the target.
The staged dive with the other dives closed none of them either, in 1,100 worker-seconds. `measured-bind5-k03-s305` closed under two of those settings.

## In whole runs

Simulated seconds on 8 workers until the target, with the provers off and one run per seed. Without recombination, the other dives have its slots.
The runs without it on the last two nights used a build that was a few commits older.

| Night | With recombination | Without |
|---|---|---|
| `new_class3`, 315 hosts | 10, 11, 11, 13 | 13, 13, 27, 37 |
| `measured-bind5-k05-s307`, 202 | 17, 22, 34, 46 | 22, 39, 51, 56 |
| `measured-bind5-k03-s305`, 382 | 34; three runs open at 60 | Four runs open at 60 |

## Large VMs first, and more accurate dives

Without the beam search ([solver-portfolio.md](solver-portfolio.md)), `measured-bind5-k05`, `-k05-s307` and `-k03-s305` closed later or not at all. The beam's beliefs had
lost less at the end of a dive, because they place the VMs with few good patterns first. So we weighted each column's value by a measure of that.

Mean loss of 33 to 82 dives from the root, in hosts above the LP. The weight is the exponential of a sum over the column's VMs:

| Sum | `k05` | `k05-s307` | `k03-s305` | `new_class3` |
|---|---|---|---|---|
| None | 0.82 | 0.68 | 1.42 | 0.69 |
| 3 times the squared price | 0.86 | 0.70 | 0.52 | 0.69 |
| 2 times the mean squared demand | 0.72 | 0.69 | 1.01 | 0.66 |
| 0.5 / 1.5 times the squared largest demand (kept, as 1) | 0.69 / 0.75 | 0.64 / 0.64 | 0.98 / 0.51 | 0.66 / 0.66 |
| -0.1 times the relative number of the LP's columns that hold the VM | 0.71 | 0.62 | 1.40 | 0.65 |
| 0.3 times the inverse of that number | 1.08 | 0.84 | 1.95 | 0.66 |

The number of columns is closest to the beliefs, but added nothing to the demand. [last-host.md](last-host.md) had dropped a preference for large VMs, because it measured at 230
remaining VMs, before the gain. The weight must not apply to the vote of the parents: populations on the two `k05` instances then stood at 0.47 and 0.46 after 21 s, against 0.41 and 0.39.

Successes of the backtracking dive in 8 s on each of six instances, with VMs removed to a slack of 0.6 to 0.7 hosts:

| Change, each on top of the last | Successes | Kept |
|---|---|---|
| Before | 59 | |
| The weight | 122 | Yes |
| LP steps of 0.1, not 0.05 | 137 | Yes |
| Steps of 0.2 | 143 | No: up to three hosts worse in single dives at 10,000 VMs |
| Twice the pricing moves | 114 | No |

For the recombination we counted successes too, on eight instances with a slack of 0.3 to 0.5 hosts. Each run of 75 or 85 s drew every constant at random from two or three values,
and a Poisson fit gave each one's factor on the successes, at most four per run. The noise is about 15%, and the cap hides larger gains.

| Constant | First 176 runs | Next 144 runs, around the better values |
|---|---|---|
| Hosts fixed per step | 13% for 20%: 1.45 | 8% for 13%: 1.2 |
| Iterations per step | 3 for 2: 1.4 | 5 for 3: 1.15 |
| Pricing moves | At most 7 for 4: 1.4 | Twice as many: 1.0 |
| LP step | 0.1 for 0.05: 1.15 | 0.2 for 0.1: 1.1 |
| Children until a population has stalled | 150 for 300: 1.2 | 80 for 150: 1.1 |
| Noise on the values | 0.2 for 0.5: 1.1 | 0.05 for 0.2: 1.2 |
| The weight | 1.0 | 1.3 |
| The root LP's columns in a child's first LP | | 0.9; with a fifth of their values 0.8 |
| Members, parents, inherited share, VMs at the two estimates, first iterations | No value beat the old one | The same |

The factors multiply: `k05-s307` had 1 success in 19 runs of the first set and 88 in 18 of the second. On four `k05` instances, 36 s each at six iterations gave 1 success with at most 4 moves,
6 with twice the moves, and 17 with twice at most 7. So the old rule that many rough dives beat few careful ones holds only at three VMs per host or fewer, where one move prices exhaustively.
A careful dive takes over a second, so only long tasks use it.

`k03-s305` succeeded about once a minute per population under all settings. With careful dives its whole runs took 66 to 92 s, because no population matured in time. With rough ones, and with the slots
that the root LP and the other searches had held without a result, four of six simulated runs closed within 35 s. The staged dive gained nothing at 10,000 VMs from the weight or from larger steps, and longer walks cost it a host.
