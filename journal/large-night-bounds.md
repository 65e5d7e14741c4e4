# The root LP and count trees of large nights

## Problem

Of the 27 hosting nights of 10,000 VMs and seed 801, about half took over 11 s of virtual time on 8 slots. Their rounds showed three causes: an LP estimate that crept upwards for three rounds, count trees with
nodes of a millisecond, and pricing provers that doubled the length of rounds without ever proposing anything. Work is in seconds of work units, from single runs on seed 801 and on seeds 811 to 830 at 1,000 VMs.

## The creeping LP

Shifting value from one resource to another changes the objective very little, so the proximal master moves along such an edge at a constant, low speed. The estimate after 3 s from a cold start:

| Change, by itself | `workers-large-pools` (775.379) | `dedicated-overhead` (810.278) | `desktops` (about 310.4) |
|---|---|---|---|
| First step size 0.25 | 774.03 | 809.77 | 308.32 |
| Momentum 0.6 | 774.88 | 810.278 | 308.83 |
| Momentum 0.85 | 775.379 | 810.19 | 309.35 |
| First step size 1.5 | 775.379 | 810.278 | 309.52 |

A first step of 1 is kept, since it needs no state. In a whole run of `desktops`, at 32 VMs per host, it threw a converged estimate back to 304, so from 16 per host on the step stays short. Host types gained nothing.

Two designs that we expected more from lost:

| Design | Idea | Result |
|---|---|---|
| Coarse rows (`CoarseRows`) | As in a multigrid method, the master gets long steps for clusters of 32 similar VMs and for each resource, and short ones for single VMs | It does cross the edge: 80.07 against 80.03 after 0.23 s on a night whose LP is 80.074. But count trees finished on 4 or 5 of 18 nights, against 7, and the LP took a quarter more CPU time |
| Smoothed prices | A robust linear fit within such clusters replaces the prices before a proof | 1 or 2 of 16 passes finished, against 3, and the repairs cost up to 60 times the slack |

Both assumed that the scatter of the prices is noise around a locally linear function. Plots showed curves with kinks within each size class, and the LP's value depends on them. The first design is in the commit
"Try coarse rows, paced discounts and a sample of count trees".

## Count trees

`cloud-overhead` stayed ten hosts short after 118 s, although no pattern violated its prices. They are a plateau of 1/45 host for each unit of CPU, with a few dozen exceptions. With an overhead per VM, the sizes are
1, 1.95, 3.86, 7.67 and 15.3 times the smallest, so the unit row counted 7 and 15 instead of 8 and 16. The row from the prices had the right weights, except for some VMs that are 30% cheaper than their class,
which the LP then used. The median price of each cluster of sizes has neither fault.

Repair passes on 21 nights of 1,000 to 10,000 VMs. The figures are geometric means, in which an unfinished search counts three times its limit.

| Change, each on top of the last | Finished | Work of the pass | Its CPU time | Work of the final tree |
|---|---|---|---|---|
| None | 17 | 0.330 | 0.57 | 0.185 |
| A unit row from median prices | 18 | 0.277 | 0.46 | 0.118 |
| One class for the VMs priced far above their neighbors | 18 | 0.236 | 0.37 | 0.105 |
| Strong branching on the best column of each of 128 ranges | 18 | 0.220 | 0.29 | 0.087 |

By themselves, on 29 nights, the class of outliers saves 6% of a pass's work and the 128 columns 12%, or 23% of the CPU time. The pass on `cloud-overhead` falls from over 8 s to 0.2 s.

A pass spends its discounts in its first 1,200 nodes. Spreading them over the budget, and only on nodes that they can close, finished 7 or 8 of 21 hard passes against 6, with no less work. It is in the same commit.

## Whole runs

Pricing provers now wait on more than 4,000 types until the count provers stop raising the bound. With all changes, the critical path on seed 801 fell from 17.3 to 3.5 s on `services-interference`, 13.9 to 5.6 on
`workers-large-pools`, 13.2 to 7.6 on `database-replicas` and 9.2 to 5.6 on `dedicated-overhead`. `cloud-overhead` takes 7.0 s. `database-neighbors` was proven after 11.4 s, and is now open after 15 s.

The real command on the fresh seed 902, with 8 workers, a deadline of 60 s and four nights at once on 32 virtual cores, one run each:

| | Proven | Median | Worker-seconds | Slower by over a tenth |
|---|---|---|---|---|
| Before | 23 | 20.5 s | 3,150 | |
| After | 24 | 15.8 s | 2,750 | `series-noise`, 48 s against 37; `memory-optimized`, 24 s against 21; `desktops`, 4.0 s against 3.6 |

On 200 nights of 1,000 VMs with size classes, the mean work fell by 5% and the median is unchanged.

## What stands in the way of 10 s

A night of one short round takes 4 s, for starting, reading, checking and writing. A work unit takes about 2 ns on those cores. So 10 s need a critical path of 3 s, and most nights have 5 to 6: one second of shards, and then
two rounds of the root LP, which is sequential and needs about 25 iterations of 0.15 s. Its first iterations only rebuild the columns that the shards had, since these return a placement and no LP solution. Starting from the union of
their solutions is the next thing to try. Two of the three open nights lack the last host of the placement or of the bound, and `analytics` has a pricing tree out of reach.
