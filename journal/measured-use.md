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
