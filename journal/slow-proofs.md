# The nights that hold up a midnight

## Problem

Twenty of 2,000 nights took 83% of a midnight's work, nearly all of it for the host count. Nine of them are the suite `slow-proofs`. We expected to need a better exact
search for 8 to 12 VMs per host. Looking at each night's prices first showed five separate causes, and none was the speed of a search.

Figures are from the real driver in virtual time, on 8 slots unless stated. Work is in seconds of work units. They are single runs.

## A divisor that is no VM's size

On both `dedicated-catalog` nights the prices were exactly IOPS / 43,000, on a host with 43,587. IOPS are ordered in thousands, but the smallest order is 3,000, and unit
rows came only from clusters of sizes. `services-interference` is the same with memory. A row in units of the greatest common divisor needs no new rule.

| Night | Before | With that row alone |
|---|---|---|
| `dedicated-catalog-n200-21-02` | Open after 6,900 worker-seconds | 16 nodes, 0.07 s |
| `dedicated-catalog-n200-51-02` | 22,000 worker-seconds | 10 nodes, 0.23 s |
| `services-interference-n1000-14-17` | Open after 7,000 worker-seconds | 26 nodes, 0.41 s |

Lowering the capacity itself would also serve round 0 and pricing trees, but would change every certificate's rules. It was not built.

## An estimate that is too low

At 3,000 VMs the opening ended after one slice of the LP, with half of its budget unused and an estimate below the volume. No kind of task ran the LP while it promised
nothing. Now a prover uses what an early end of its last pass leaves, and one count prover runs while the estimate rises. `workers-large-pools` takes 2.3 s of work and
`enterprise-rules` 3.9 s, where both were open after 70 s. We did not measure the two changes apart.

| By itself, on the LP of `enterprise-rules` (limit 133.34) | After 0.7 s | After 1.1 s |
|---|---|---|
| First step size 0.25 | 133.19 | 133.22 |
| 1 (kept while the estimate is below the volume) | 133.29 | 133.34 |
| Cold prices from the fullest resources alone | 133.18 | 133.21 |

## Forgotten patterns

`cloud-groups-n1000-06-17` has an LP of 108.0158. Its count trees finished in 0.3 s, but each pass found dozens of patterns of up to 1.02 hosts, whose repairs cost more than
the slack. Feeding them back did not move the objective: the optimal prices form a large face, and the master sat wherever its known columns allowed. Each task then reported
two columns per type, among thousands that tie at 1, so the next round violated the same patterns.

| One task of alternating slices and passes | Work until 109 is proven |
|---|---|
| As it was, but without the loss between rounds | 4.4 s |
| Violated patterns are never dropped (kept, also across rounds) | 3.8 s |
| That, and prices averaged over the last four slices | 10.2 s |

We expected the average to be more central and so less violated. It is, but it also violates known columns and has larger trees. With the patterns kept and shorter
slices after a finished pass, three solver seeds take 30 to 34 s of work in all. `database-replicas-n1000-14-08`, at 249.0013, falls from 22 s to 2 s.

The missed patterns hold a VM whose price is far above a linear function of its demands, so we gave such VMs half of all pricing walks. The excess of the estimate after 0.9 s fell
from 0.023 to 0.010 and from 0.022 to 0.013 on the `cloud-groups` nights, and did not fall on five others. Starting those walks afresh was worse than no change. Not kept.

## Width

Slots grew fourfold and budgets threefold per round, so round 5 could cost 1,200 s on 400 workers. Admitted pricing trees also grew with the slots, so a large cluster searched the
trees of early prices where 8 workers waited two rounds for a far smaller one. Unfinished count trees counted as within reach and took all slots for rounds of growing length.
All three now follow the work done so far, which bounds the waste by a constant factor.

Of 582 nights of midnight seed 5201, twelve were open after 20 s of work. All but one had an LP within 0.16 of an integer, and about 100 s closed only two. So narrowing now starts earlier the closer
the LP is, and ends at 2 slots. The price is that a small night whose plain tree needs more than 900 s of work gets a quarter of 8 workers from then on.

In the simulation of 400 workers, five open minutes cost 1,300 worker-seconds with the LP 0.03 below an integer, and still 11,000 at 0.3 below. Of the seven proven `slow-proofs`
nights, six have the same rounds on 8 slots and on 400. The seventh took 8.5 s and 48 s of work on 8, and 5.0 s and 78 s on 400.

## A tree that its prover did not see

On one night of a fresh midnight, a pass of 0.1 s gave a certificate whose tree was open after 136 s. It would have proven the incumbent, so no prover ran again.
Provers now run beside a count tree that has taken four times its estimate, and that night takes 11 s of work.

## Just below an integer

These nights remain, and they are the larger part of the tail on other seeds.

| Attempt | `in-memory`, 315.995 | `database-replicas-n1000-04-05`, 249.975 | `cloud-groups-n1000-15-00`, 107.994 |
|---|---|---|---|
| Pool tree | The core does not fit | The same | Too many VMs per host |
| A dive that fixes the VMs with high prices first, with count trees as pricing, for 15 s | | The LP passes 250 after 60 hosts | It passes 108 after 4 to 8 hosts |
| HiGHS on our columns, with linearly priced VMs as a fluid | | 250.15 at the root | 108.05 in 5 nodes |
| Strong branching with count trees at the nodes (kept) | Closed in 5 to 7 nodes | Most pairs gain nothing | Open after 120 nodes, 300 s |

HiGHS had only our columns, so its bounds prove nothing. But they suggest that the incumbents are optimal, and that cuts over the 80 to 200 VMs with non-linear prices would show it. The next
design to try is subset-row cuts in the proximal master and in count trees, where a cut's row would be one more count to branch on.

At 200 VMs without size classes, the plain tree branched on the most fractional pair, usually two small VMs with many substitutes.

| `analytics` at 200 VMs; work until proven | LP 43.996 | 42.996 | 43.958 | 33.986 |
|---|---|---|---|---|
| Plain tree | Open at 97 s | Open at 98 s | Open at 91 s | Open at 44 s |
| Pool tree, with a fivefold budget for its root | 26 s | 29 s | The core does not fit | Open at 49 s |
| Strong branching with count trees alone | Open at 76 s | Open at 75 s | Open at 78 s | Open at 74 s |
| That, then tuned pricing trees (kept) | 13 s | 98 s | Open at 110 s | Open at 105 s |

The pool tree's root takes a round of 6 s, which delayed nights that provers close, so one mechanism serves both sizes. On 33 other generated instances of 200 VMs with a limit of 40 s,
two that the earlier planner closed at 39 and 41 s were still open, and no other result changed.

A level gains 0.001 to 0.005 on `analytics` at 1,000 VMs and at 10 VMs per host, so slacks of 0.02 stay out of reach there. On `analytics` at 1,000 VMs, one second of exact pricing
lowers the estimate no more than one of walks. The pricing kernel was left alone: no night of ours was within a constant factor of closing by it.

## Result

796 nights of up to 3,000 VMs of midnight seed 6301, on 8 slots, with each night stopped after 100 s of work. The run is from before the replacement of overdue count trees, which one of
its five open nights prompted.

| | Proven | In round 1 | Work | Geometric mean of the critical path, 0.1 s added and removed |
|---|---|---|---|---|
| Before | 789 | 740 | 1,518 s | 0.111 s |
| After | 791 | 745 | 1,468 s | 0.109 s |

That seed has hardly any night of the first three kinds: a midnight has few fleets, and their sites share a cause. The four other open nights have LPs within 0.04 of an integer.
