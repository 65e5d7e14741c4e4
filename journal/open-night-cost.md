# The cost of an open night

## Problem

In a midnight of 2,000 nights on 492 workers, 16 nights stayed open, and each took 1,150 to 6,200 worker-seconds, or 23,300 in one case. The root LP and recombination took 28,600 worker-seconds, mostly in rounds of dozens of
equal tasks. The whole midnight should take 40,000. We read these nights of seed 6101 to find the causes, so later runs of that seed are not independent of this entry.

## Which nights stay open

Thirteen of the 16 had an LP of 0.004 to 0.09 below an integer, seven of them at 200 VMs. All but one of the nights of 1,000 VMs with an LP just above an integer were proven. We tried to close the first kind:

| Night | Slack | Strong branching for 45 s | Pool tree with an elevenfold budget for its root |
|---|---|---|---|
| `database-replicas`, 200 VMs | 0.005 | Closes some nodes at depths 3 to 6. Apart gains 0 to 0.001 per level | The core would take 1,025 s |
| `analytics-n200-s845` | 0.007 | No closed node in the first 36, down to depth 7 | The core would take 258 s |
| `analytics-n200-s817` | 0.037 | Not used | Cuts gain 0.004. The gap is 0.014 after 55 s |
| `analytics`, 200 VMs | 0.051 | Not used | Cuts gain 0.008. Open after 60 s |

We had expected subset-row cuts to gain 0.03, as they do at three VMs per host. At four or five they gain less than a fifth of the usual slack, so they were not built into the proximal master and the count trees.
At 8 to 12 VMs per host that is still unmeasured. The third row is the hopeful one: where the core fits, the pool tree does advance at 200 VMs, and the planner does not use it below 261 types.

These nights stay open, so they must be cheap.

## Width

Averaging the LPs of parallel tasks is inefficient. On `analytics-n1000-s802`, one task reaches 203.072 with 10 s of work, and rounds of 6 to 8 tasks need 23 s for that. A round that takes 1.5 times all earlier
work also overshoots the end of the search by a large part.

| Rule | Before | Now |
|---|---|---|
| Width after work W | 1.5 W over the round's length | Also at most 8 √(W / 20 s), and 32 at 1,000 VMs |
| Tasks of the root LP, and count provers | Their share of that | At most 8 each |
| Largest pricing tree | 500 s for each slot of that width | Also at most 3 W |
| Below an integer, with nodes that take seconds | 8 slots up to 450 s, then 2 from 900 s on | 8 slots up to 110 s, then 1 from 260 s on |

We first narrowed above an integer too, and took that back: there, more work on the prices does end the search.

Five minutes in the simulation of 400 workers, in worker-seconds:

| Night | Before | Now |
|---|---|---|
| `new_class4_1000_5_15`, 0.3 below an integer | 11,100 | 8,500 |
| `new_class3_1000_5_13`, 0.03 below at three VMs per host | 1,300 | 1,450 |
| `measured-bind5-k08-s306`, at eight VMs per host | 3,600 | 3,900 |

We had expected half. The rounds now take 8.2 to 9.1 s instead of 5.1, for the same budget. The simulated machines differ twofold in speed and are listed slowest first. Our reading is that a run which never uses more than 32 of them
never shows the scheduler the fast ones, which the earlier wide rounds did. If so, these nights do a third to a half less work, and this simulation is the worst case for the new rule. We did not confirm that.

`services-equal` at 1,000 VMs, the costliest family, is proven on one site with 105 s of work units on 400 slots. That night took 428 worker-seconds in the midnight, with its moves and at 1.4 to 3 ns for each unit.
Of `slow-proofs`, the same seven are proven. `cloud-groups-n1000-06-17` took 51 s of work instead of about 32, before rebalancing was kept from nights with size classes.

The price is paid by a night that only a wide search for placements would close in time, and by one whose strong branching needs 300 to 900 s of work. `--use-all-workers` removes all these limits.
One slot until the deadline still costs 300 worker-seconds in five minutes. Stopping such a run early would save that, but the packing tree could then no longer prove every instance, given time.
