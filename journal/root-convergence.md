# Converging the root LP on heavy tails

## Problem

On six `narrow` nights with 5 to 8 heavy-tailed VMs per host, the LP estimate was above an integer that the bound had not passed.
At most four slots worked on prices, and every root tree was refuted.

All figures are single runs on `measured-bind5-k05-s301`, `-s303`, `-s305`, `-s307`, `-s308` and `-k08-s301`, in that order.

## The estimates were too high

| Work on the LP | s301 | s303 | s305 | s307 | s308 | k08 |
|---|---|---|---|---|---|---|
| 4 s, one task | 205.58 | | 201.44 | 201.74 | | 125.18 |
| Release 0.1.0 after 60 s on 8 workers | 205.35 | 202.19 | 201.19 | 201.53 | 205.18 | 125.08 |
| 12 rounds of 8 tasks of 2 s, averaged | 205.26 | 202.12 | 201.12 | 201.44 | 205.10 | 125.03 |
| A five-minute run on 8 workers | 205.22 | 202.08 | 201.08 | 201.43 | 205.07 | |

They were still falling by 0.002 per round. We had taken these nights for six with room for a proof; four have under 0.1 host.

## Exact pricing as a source of columns

Four seconds of the pricing tree found 0 to 18 violated patterns, at thresholds from 1.0015 to 1.006. One second of heuristic
pricing afterwards lowered the LP about as much whether it had 0 or 9 of them. So exact pricing by many tasks is how the last
patterns are found, but it is a poor way to converge, and the root LP now gets as much weight as the proof while the bound is short.

## Tree sizes

Estimated work units of the tuned pricing tree, with the averaged prices:

| Share of the slack spent on discounts | s301 | s303 | s305 | s307 | s308 | k08 |
|---|---|---|---|---|---|---|
| 50% | 3.4e11 | 1.6e12 | 1.8e12 | 3.8e10 | 1.1e12 | 1e25 |
| 75% | 2.1e11 | 1.2e12 | 1.2e12 | 2.4e10 | 8.0e11 | 1e25 |
| 90% | 1.6e11 | 1.1e12 | 1.0e12 | 1.8e10 | 7.2e11 | 1e24 |

Tuning for 20 s instead of 1 s changed nothing, which was a surprise. Untuned prices from 16 s on one task had trees of 1e13 to 1e14.

## The repair pass

- A pass on early prices ran for 30 rounds and then had lost its bound. Large trees now wait until a round moves the estimate by
  under 5% of its excess, and a pass stops as soon as its loss exceeds the reserve.
- Planning parts by their measured work looked like a gain in utilization. But a part that ran out of budget was dropped, the
  measurement saturated, and s307 was refuted and repaired three times: 265 s against 122 s before. A part now returns its
  remainder: 87 s.
- A reserve of 80% of the threshold's excess, instead of 25%, made the pass on `analytics` take 8 s for a tree of 0.5 s. The reserve
  is now 0.05 hosts within those two limits.

s307 closes. s301's pass of about 550 s lost more than its reserve in that run; in the final one on 8 workers it closed after 294 s.
On 400 cores, s303, s305 and s308 close in about 35 s each. `-k08-s301` does not: its LP estimate falls to 124.97, so its placement is the short side.

## Not tried

An interior-point master between the passes; the cut prover has one, but it does not feed the pricing provers. And a ledger record
that lets tasks lower prices while they search a bound tree, which would merge the repair pass and the tree into one search.
