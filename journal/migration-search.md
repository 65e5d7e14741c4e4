# The search for few moves

**Problem.** In a simulated week on ten fleets (`bench/migration-week`), 0.1.0 moved 12,348 VMs. Nights on which its repair of the current
placement failed moved 300 to 840 of 1,000 and made up two thirds of that. The target was a third fewer at equal hosts. Figures below are moved
VMs from single runs on those nights, with 0.1.0's host count. Runs with another seed differ by about 5%, and by 20% on the tightest nights.

## Repair from the current placement

A heat-bath annealer scores one or two outgoing items against every other item in one vectorized pass. Twelve nights, 4,995 moves in 0.1.0, 1.3 s each.
A failed repair counts as 0.1.0's result.

| Change | Total | Kept |
|---|---|---|
| Weights on hosts only | Fails on all seven nights with heavy tails. An item that needs 96% of a disk moves on, at no cost, before any host's weight has grown | No |
| Place the large items first, and keep them feasible | They alone take 0 to 13 moves on most nights, so they were not the difficulty | No |
| Weights that travel with the items | 4,392 | |
| Half on the host, half on the items by squared demand | 4,346 | Yes |
| Plus 0.05 times the root of the overload | 4,193 | Yes |
| Plus 0.5 times the root | 4,802 | No |
| Steer the weights so that the moves follow a ramp | 4,392 to 4,450, and 4,322 with four times the work | No |
| Also penalize wasted capacity in tight resources | 2,881 to 3,204, against 2,863, on eight other nights | No |
| The packing's pool search, with a bonus for staying | Half the moves with 0.1 to 0.6 hosts left over, but the host count on only four of the twelve nights, with more moves | No |

Temperatures from 0.13 to 0.28 and growth rates from 2% to 10% were within the noise. At 20,000 VMs the repair failed even with 10% free capacity, and more often with more time:
the last overloads moved on to hosts whose weights were still low. Raising all weights together in the last 30% of a run that has not been feasible fixed that
(1,200 moves against a bound of 1,087), and saved three of eight tight nights at 0.7 s.

## Improvement from the incumbent

Where the host count is at the edge of what the search finds, no repair reaches it.

| Change, each on top of the one before | Effect | Kept |
|---|---|---|
| Anneal blocks of 40 to 100, 100 to 300, or 300 to 600 items | 4,938, 4,839 and 4,767 of 4,995: larger is better | Blocks of 1,300 |
| Swap the whole loads of two hosts | Four sparse nights: 2,336 to 2,176 | Yes |
| Temperature 0.3, not 0.2 | 2,176 to 2,097. At 0.55 it is 2,428 | Yes |
| Return an item by dividing two hosts anew | Eight nights: 4,354 to 3,827; one from 469 to 286 | Yes |
| The same with a random third host | 4,403 | No |
| The same during a repair, before it is feasible | 2,243 against 2,226 | No |

The losing designs are in the commit "Record the migration prototypes that lost" (3b85a94).

## Result

| Comparison | 0.1.0 | Now | Change |
|---|---|---|---|
| All 70 nights from 0.1.0's own current placements and incumbents, eight slots, before the division of two hosts | 12,348 | 10,296 | -17% |
| The same with it | 12,348 | 9,891 | -20% |
| Each build's own week, on the 65 nights with equal hosts | 11,915 | 9,264 | -22% |

**The target of a third is missed.** One fleet, `database-replicas`, has over a third of the remaining moves: its host count is at the LP bound, at four VMs per host, and
only the improvement from the incumbent applies. Column generation with move costs is the untried candidate there; it does not fit 5 s.

**So is the target of 5% on 27 of the 30 trace-derived nights:** 19 meet it. Memory comes in whole gibibytes there, so most hosts are exactly full, and ten
of the other eleven nights have lower bounds of 27 to 58 moves. Two are above 50, and an overload that only a swap can repair costs two moves.
