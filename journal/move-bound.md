# Prices, dives and a proof for the moves

**Problem.** Release 0.2.0 proved 60% of its moves on 13 nights of 1,000 VMs, and so could not tell a finished night from one that
was 30% off. Experiments in C++ had shown that the Dantzig-Wolfe relaxation, with one knapsack per host, proves 92% and that dives on
its columns move 14% fewer VMs. They had no groups, no order, no certificate and up to four minutes per night.

"Work" is in work units, as seconds. Figures are single runs. "Ordinary" nights are those with at most 30 moves in weeks of seed 21.

## The certificate

| Option | Why not, or why |
|---|---|
| The verifier searches each knapsack with its own branch and bound | Its cost would depend on tricks that it does not share. The C++ search needed dominance and a dual simplex, and still up to a million nodes per host |
| Store each tree | 100 to 2,000 nodes per host, with multipliers, is megabytes per night |
| Prices and one value per host; the existing count tree proves each value from an untrusted stream | Chosen. 4 KB, no new search rule, and a check costs about one pass |

The count tree won on catalogues and lost on continuous demands. Per host, at the C++ prices:

| Night | C++ search: nodes, seconds | Count tree: nodes, work |
|---|---|---|
| Steady `series-noise` | 28,711 and 0.18 | 312 and 0.014 |
| First `cloud-overhead` | 28,587 and 0.06 | 260 and 0.013 |
| First `database-replicas` | 1,040 and 0.01 | 2,178 and 0.052 |
| First `services-equal` | 2,469 and 0.02 | 1,379 and 0.035 |

| Change to the trees, by itself | Gain | Kept |
|---|---|---|
| One set of size classes for all hosts | They were about half of a small tree's 5 ms | Yes |
| One set of pseudo-costs for all hosts | Two passes on seven ordinary nights: 9.8 s to 3.8 s | Yes |
| Three trials of strong branching, not 12, on top of that | 5.5 s | No |
| Classes of only the items that survive the root's fixing | None | No |
| A row that counts the host's own VMs | None | No |
| A rule that a pattern needs enough own VMs to beat an empty host's value | 0 to 20% | No: it would be a new proof rule |
| Lowering the price of an item that refutes a second host, as the root's repair does | The first pass proved 245 moves for 227 on 25 nights, the second 338 for 333; 19 of 43 nights were proven either way | No; in 4fbba36 |

**A pass that runs out of work.** The first version let each host take three times its share, and the last hosts got their LP value: a bound of
-3,468 where 411 was possible. Now every tree doubles its margin after one share, and a late pass raises the first margin of all further hosts.

**Wrong guess: prices need no sign.** With q >= 0, brute force showed 9 of 147 small fleets stuck below their optimum with an integral relaxation. An
affinity group on two hosts stayed on both, since covering it twice cost nothing. Negative prices fixed all of them, before the verifier was written.

**Branching** on a host's use, or on an item and a host, is rarely needed: on those small fleets converged prices alone prove every optimum. At 1,000 VMs a leaf
costs 0.3 s, so the opening does not branch. One task of a later round does, within 12 moves of the plan. It gained
nothing on steady `database-replicas` or `series-noise`, where the relaxation is four or five moves below the plan.

## Column generation

The master is the smoothed dual of the experiments, with quadratic penalties at the limits of the prices and a polynomial for the exponential. The
pricer fills the room with the best pair of items, from the packing's index of what fits.

On 25 ordinary nights with 427 moves, after 0.3 s, the estimate was 388 and exact pricing confirmed 279. **The heuristic pricer is the limit, and no parameter moved it:**
temperatures, proximity, steps, pool age and the shares of its moves gave 228 to 299.

| Change | Confirmed | Kept |
|---|---|---|
| Resource prices from a small LP, to rank items by reduced profit for forcing, filling and removal | 279 with, 280 without | No; in 2656d7a |
| Always fill with the best pair | 290 | Yes |
| The price of a host grows by at most 40% a step, and two spare hosts let that limit bind | 299 | Yes |
| A second exact pass, of 0.19 s | 329 | Yes: on an ordinary night the count tree is the better pricer |

## Dives

With 1 to 3 s for the prices, one dive and 8 s of neighborhood search, the 13 nights had 2,726 moves, against 2,724 in the experiments and 3,157 before.

| Finding | Consequence |
|---|---|
| On ordinary nights, 0.3 s of annealing gave 885 moves, and 0.3 s with prices and a dive 833. Nine tasks of 1 s had given 814 | The opening dives after a 40 ms repair |
| Dives need more staged moves: 858 rows for those 833, against 824 for 814 | The search offers several equally good placements to the ordering, and balancing is undone where it costs a row |
| A task of 3 s often ends with one or two VMs left out. Dropping such dives left first `services-equal` at 488 moves | The state keeps three of them for the next round: 452 |
| On 21 nights with 30 to 200 moves, the opening's short dives often stay incomplete: 2,131 moves, against 1,564 in 0.2.0 | It anneals five times longer while they do: 1,718. Further rounds take over |
| No dive completes on `analytics`, as in the experiments | The annealer keeps a task in every round. Two hosts more are where dives win there: 255 moves, against 489 |

Above 2,500 items there are no prices, because pricing takes work in proportion to hosts times items. Dives on parts of a large fleet are untried.
