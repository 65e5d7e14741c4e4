# A master over size classes

## Problem

At 10,000 VMs the released bound could stay at the volume, because the root LP converged too slowly and its prices could not be
proven. Prices of the form class price + linear volume price need a master of about 100 rows at any size, and have no noise.

## What was built

Commit ffcc739 ("Try a master whose prices are per size class plus linear"); the next commit removes it. It has 100 classes from
the count tree's hierarchy, one row per dimension and per large group, a dense primal simplex inside a box around the previous
prices, heuristic pricing on real patterns, and a count tree for the proof.

Bounds after 240 iterations, single runs, in seconds of work on one thread:

| Night, 10,000 VMs | Round 0 | Class master | Full LP, estimate after 5 s |
|---|---|---|---|
| `in-memory` | 3,026 | 3,030.8 at 0.7 s | 3,164.9 |
| `database-replicas` | 2,299 | 2,298.0 at 0.5 s | 2,327.2 |
| `cloud-groups` | 1,133 | 1,148.9 at 5.1 s | 1,157.0 |
| `tenants-dedicated` | 928 | 1,008.7 at 5.0 s | 1,019.7 |
| `dedicated-overhead` | 776 | 786.6 at 4.1 s (estimate 807.9 at 9 s) | 812.3 |
| `cloud-noise` | 1,465 | 1,458.6 at 7.6 s | 1,477.1 |
| `compute-optimized` | 959 | 953.1 at 6.2 s | 971.8 |
| `series-noise` | 962 | 953.4 at 7.7 s | 972.3 |

At 1,000 VMs it reached 150.66 on `cloud-noise` and 115.19 on `database-neighbors` in 0.3 s, close to the probe's 150.78 and 115.26,
but only 298.0 on `in-memory` against the probe's 307.1: the hierarchy's 100 classes probably mix memory sizes there. Five of the
eight large runs were still rising, so a better box would do better than the table.

## Decision

Dropped. Even the probe's best classification closed only 6 of the 24 open nights, and the full LP closes all 24 in the 0.3 s that the
class master needs for less. The premise had also gone: the full LP was slow because a pricing move among near-equal VMs cost
20 to 150 µs. With that capped, it converges at 10,000 VMs in about 8 s on one core, and count trees prove it within two hosts in 1 to 4 s.
Its columns also round to a placement, which aggregated columns do not.

Pricing exploits what a class does not price: it picks the members that happen to be small in the other dimensions, and the master
believes that there are enough of them. The first version also let the box follow duals of an unfinished solve, and diverged.
