# Few migrations

## Problem

Solving again after a 1% change in demand moves about half of the VMs, and the target is 5%. The test solves a trace-derived night by local
search, changes its demands, solves again and minimizes the moves. Figures are percentages of VMs moved, from single runs.

## The search

With Gaussian noise of 1% on every demand and 0.5 s of work:

| Design | `materna_medium_0` | `materna_small_0` | `materna_small_4` | `bitbrains_medium_3` |
|---|---|---|---|---|
| Overload search from the current placement, a move weighs as much as an overload of 0.03% | 7.1 | 9.7 | 13.5 | 12.4 |
| Same, 1.8% | 6.4 | 7.6 | 10.9 | 59.9 |
| Simulated annealing over swaps, with adaptive weights | 8.8 | 9.0 | 12.1 | 8.7 |

The annealer was expected to win, since a VM that has already moved can move on for free and swaps grow into chains. It froze instead, probably because a large VM has
no partner of its own size: the weights of a few hosts grew without end. It is in the commit "Try simulated annealing for migrations".

A high price per move gives the fewest moves when it reaches feasibility, and nothing when it does not. So the repair has two stages: a high price
first, then the ordinary objective. Further changes, each by itself (means over 8 or 16 tight nights):

| Change | Before | After | Kept |
|---|---|---|---|
| Weights that last (retention 0.97, not 0.8) in the first repair | 15.5 | 12.4 | Yes |
| A linear penalty instead of the concave one | 12.4 | 9.7 | Yes |
| A surcharge of 50 moves, not 3, on undoing a forced return | 5.60 | 5.50 | Yes |
| 1,000 sweeps without a gain, not 30 | 5.69 | 5.60 | No: three times the work |
| Accepting one more move with probability 0.02 or 0.1 | 5.60 | 5.69, 5.75 | No |

A retention of 0.8 took `materna_small_0` from 8.4 to 7.3 but `bitbrains_medium_3` from 11.1 to 26.8, so only the short repairs after a forced return use it.

## Yesterday's plan matters more than today's search

Every overloaded host costs a move, and a search that stops at feasibility leaves many hosts exactly full. `HeadroomBalancer` spreads the free
capacity, at first in 30 ms per 1,000 VMs ([now less](fixed-cost.md#the-balancer)). Hosts overloaded by uniform noise of up to 1%:

| Night | Without balancing | With |
|---|---|---|
| `materna_large_0` | 17 | 2 |
| `materna_medium_3` | 30 | 4 |
| `bitbrains_small_0` | 58 | 2 |
| `materna_small_0` | 74 | 49 |

## Result

All 30 trace-derived nights, 10 s of work, uniform noise of up to 1%:

| Demands changed | Mean | Nights at 5% or less | Worst |
|---|---|---|---|
| All | 3.6 | 22 | 15.8 |
| All but the second resource (provisioned memory) | 0.6 | 29 | 12.9, where the host count fell |

The target is missed on eight nights in the first row. Their memory binds and mostly comes in whole gibibytes, so most hosts of an optimal plan are exactly full.
The noise overloads 31 to 63 hosts, which by itself exceeds 5% on five of the eight. Growth of every demand by 1% is harder still: 7.9% on average at 1.5 s of work.
