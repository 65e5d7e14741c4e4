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
