# Slots follow measured use

## Problem

An open night of 1,000 VMs on 400 cores ended after 30 minutes where it stood after 1.5 s, for 459,000 worker-seconds at 63%
utilization. Rounds widened by a fixed factor and never narrowed.

Simulated figures are from `bench/rounds --stalled-night new_class4_1000_5_15.vbp --overhead-millis 80`: the real planner, driver and
scheduler on 400 machines for 30 minutes, with heuristics that only charge their budgets once the night has stalled.

## Narrowing

A search for a placement is a lottery with an unknown rate. After S seconds of failed work, the chance that the next second succeeds
is about proportional to 1 / S, whatever the night. So the width should fall with S, and need not know the kind of night.

| Width after stalled work S | Computed work after 20 / 170 / 1,040 s of work per slot (30 minutes) | Slots at the end |
|---|---|---|
| All | 8,000 / 68,000 / 416,000 s | 400 |
| 256,000 / S | 3,100 / 9,300 / 23,000 s | 11 |
| 8 (14,400 / S)² (kept) | 4,400 / 9,400 / 18,000 s | 8 |

The square spends more of the same total early. It simulates at 22,000 worker-seconds, against 571,000 at full width. The floor of 8
makes every plan for up to 8 workers the same as before, and any larger run at least as wide as that one.

- One counter serves both sides. A counter for each would give each its own floor and allowance, which doubles the cost, and the
  LP estimate already turns off a side that cannot improve.
- The horizon is stored, since a plan that read the deadline's clock would differ after an interruption. Deadlines below 30 minutes
  share the default, so a short run that is resumed has the rounds of a long one. The price is that `resume --deadline` cannot
  bring a larger tree within reach.
- We planned to cap the root LP at 16 slots, because 54 tasks moved `analytics` no further than 5 in their first round (2,130.23
  and 2,130.15). The next rounds refuted that: 2,129.54 against 2,129.83 after two, and the better prices proved more. It has no cap.

## Dividing the heuristics

| Design, with `--use-all-workers` | Utilization | With `--faults` | p99 round, clean / with faults |
|---|---|---|---|
| Rounds of 6 s, one task per slot for recombination and local search | 78.6% | 51.8% | 8.1 / 13.2 s |
| Rounds of 18 s, tasks from 6 s down to 0.75 s | 92.1% | 84.1% | 19.9 / 25.5 s |
| Rounds of 24 s, the same tasks (kept) | 95.2% | 85.2% | 25.9 / 32.3 s |

A round has no order among its tasks, so a chain of stages advances by one stage per round, and a stage must be a small part of the
round. Shorter tasks in rounds of 6 s would cost the same depth, and be too short for a dive or a prover. So the rounds grow
instead, and only after the search has stalled: until then a result is worth more than the idle slots, which cost no worker time.

On 64 real cores, with `horizon_seconds=30` so that the night stalls after 7 s, a run of 107 s had 91% utilization, and 94% to 98% in its
rounds of 20 to 33 s. We ran neither 400 real cores nor real kills.

The staged dive is divided in the same way, down to 3 s. Its nights are not simulated: a run on `measured-bind5-k08-s306` did not end
in ten minutes, probably because the benchmark runs real tasks while a proof is open.

## Bounds at 10,000 VMs

Runs of up to 300 s on 8-core machines whose speeds differ by up to 2x, one for each seed. The fleets are of generator seed 4, unless
stated. We tuned on them. The staged dive came back between the first column and the others.

On fleets with size classes, the LP had converged after three rounds but kept five of eight slots, while one count prover failed round
after round. From those prices, eight repair passes with different rows needed this much work:

| Fleet | Seconds of work | Violated patterns |
|---|---|---|
| `cloud-groups` | 1.8, 2.8, 3.0, 10, 12, 14, 38, 40 | 0 to 3, all in the first 3 s |
| `cloud-overhead` | 6.4, 8.4, 10, 22, 25, 48, 55, 56 | None |
| `dedicated-overhead`, seed 21, 0.06 hosts of slack | All above 60 | 19 to 150, until the end |

We read that as a case for more and longer attempts, and expected a tree from an unfinished pass to be refuted or huge. That was wrong.

| Fleet | Before | More provers, rounds of up to 24 s (d5037c9b) | More provers, unfinished trees continue (kept) |
|---|---|---|---|
| `cloud-groups` | Proven in 195 s | 28 hosts short at 278 s, on a slow machine | 129 and 133 s; 205 s on that machine, partly shared |
| `cloud-overhead` | One host short; 107 s with another seed | 90 and 88 s | 80 and 63 s |
| `dedicated-overhead`, seed 21 | One host short | Not run | The same at 200 s: five trees were refuted, each within 7 s of work |

An unfinished pass has already spent its discounts, and its certificate has the whole remaining slack in its threshold. Its tree often
closes in less work than the pass had taken. It needs no new proof rule. The 129 s are from a prototype without a limit on the rounds.
64 workers prove `cloud-groups` in 86 s. Its proofs are slow to check: `solve` left them `owed` after 28 to 45 s.
Of the 54 fleets of 1,000 VMs of seeds 21 and 22, 53 keep their digests, and one takes 15 s of work instead of 14.

Not built: a repair pass of a count tree over many tasks, for cases like `dedicated-overhead`. Each task would take open paths from the
hints, lower the prices of its counterexamples and return its remaining paths, and the merge would take the minimum of each price.

`analytics` has no classes. Its pricing trees tripled with every attempt, also while drifting prices had capped them, so the sixth
proposal jumped from seconds to more than the run had left. A tree may now be three times the last proposal, and the root LP's
weight follows its drift. We did not measure the two apart.

| Hosts / bound after 300 s | Before | After |
|---|---|---|
| Seed 4, 8 workers | 2,048 / 2,032 | 2,047 / 2,037 |
| Seed 4, 64 workers, ended at 242 s | Not run | 2,047 / 2,040 from 117 s on |
| Seed 21, 8 workers | 2,133 / 2,123 | 2,131 / 2,125 |
| Seed 21, 64 workers | 2,131 / 2,127 | Not run |

A gap of one host is out of reach there: such a tree grows with about the sixth power of 1 / slack.
