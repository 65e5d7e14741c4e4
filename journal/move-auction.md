# An auction instead of dives

**Problem.** Above 1,000 VMs the moves took most of a night's time, and were far from their bound. Column generation was meant to scale to 4,000
items, but a trace showed that it did not converge at 3,000. After 4.5 s on `cloud-noise`, its master still left 139 items uncovered. Its estimate was 588, and deeper
pricing at the same prices gave 252. Each pricing step also scanned all pairs of items.

"Work" is in work units, as seconds. Figures are single runs from stored incumbents, on a machine with a load of 30 to 100, unless stated. The nights are from
`many-moves`, from [move-bound.md](move-bound.md), and from `bench/generate --suite mixed --seed 21`. They were also used for tuning.

## A faster pricer made it worse

`BundleIndex` sorts all single items and the pairs of the likeliest movers by price. Prices are nearly linear in the demands, so a query reads 2 to 60 words of a
bitmap. The guess was that pricing was the limit. With that pricer, all hosts found the same few underpriced items, the master could not follow, and the estimate
on `cloud-noise` fell to -12,352. The fault was that all hosts are priced at once.

## Hosts that take turns

In `Bidding`, each host holds one pattern and sees what the others hold, through the quadratic penalty of an augmented Lagrangian. There is no master. One second
has about 2,500 sweeps at 1,000 VMs, and five of six only select among a host's 18 known patterns. A penalty that rises to about 0.3 moves makes the patterns nearly a placement.

| Change | Effect | Kept |
|---|---|---|
| The first version | 1 s gives 2% to 7% more moves than the best known plans, but leaves 1 to 10 items out on 7 of 8 nights | |
| A reserve: the scale of the prices aims at a slight surplus | 3 of 8 complete | Yes |
| Scaling only the linear part of the prices | Unstable: on `services-equal` the price of a host fell from 114 to 15, and came back | No |
| Penalty and step grow with the root of an item's size, and `EjectionChains` places the last items | 4 of 8 complete. With the size itself, up to 19 small items stay out | Yes |
| Parameters from regressions over 1,000 runs with random values | The largest effects were more sweeps between searches, fewer steps and fewer pairs. On four hard nights, the share of complete runs rose from 0 to 41% to 50% to 69% | Yes |
| Some starts force an item in, and remove as many others as that takes | A VM of 0.6 hosts among hosts of 27 VMs was never placed; now 30 of 30 runs are complete | Yes |
| A penalty that follows a target for the number of errors | Up to 40% more moves, and a third as many complete runs. A high penalty needs large steps, which cause errors | No; in "Adapt the auction's penalty to a target of errors" |
| A reserve that grows until a draft is complete | Nothing | No |
| Steps and penalties grow with the mean price above 35 | `analytics` at 3,000 VMs leaves out 0.6 hosts, not 2.7; at 1,000 it completes | Yes |
| Masks and a price scale for each restriction | Nothing on four nights with labels | No; in "Mask and scale the restricted items of an auction" |
| Keeping the incumbent's count of each host type | Nothing | No |

The reserve is a trade: the last item needs a hole of its own size, which costs its price. Parallel attempts therefore pay 2, 4, 8 and 16 moves for it.

## Against the dives

| Nights | Dives: rows, longest path, work | Auctions |
|---|---|---|
| 45 steady nights of 200 and 1,000 VMs (`bench/generate-midnight --seed 31`) | 967; 42 s; 143 s | 967; 28 s; 110 s |
| Their bounds, and plans with a temporary host | 658; 3 | 679; 0 |
| Eight mixed nights of 1,000 VMs, before the lower reserves | 2,003; 41 s; 188 s | 2,010; 22 s; 105 s |
| Seven nights of 3,000 VMs from `many-moves`, against their released runs | 2,963 | 2,562, in one round of 3 s on six of them |
| First `services-equal` | 452 | 434 |

Dives and their neighborhood search as two of four tasks, from the auction's prices, gave 2,552 rows against 2,527 on 14 nights. So "Replace the dives by auctions at every size" deletes them.
At 1,000 VMs and below the old plans were already near their bounds, and the gain is time.

## Prices for the bound

With a falling penalty, the mean prices of the last quarter are a good dual solution. Each row has 0.6 s for the prices and 2 s for the trees.

| Night | Column generation: proven | Mean prices, then 0.15 s of it |
|---|---|---|
| Mixed `cloud-noise` | 150 | 247 |
| First `series-noise` | 6 | 253 |
| Steady `database-replicas` | 75 | 78 |

The count trees are now the limit: a pass that is late proves nothing. They are small at a low price of a host. At 15, first `database-replicas` proves 391 of 398, and `analytics` 150 of 200.
So the second round tries that price beside the unlimited one, which saves the round that found this out. At 3,000 VMs and four per host, even that pass is late with 12 s.

## Temporary hosts

A placement with the fewest moves often swaps VMs between full hosts. Ordering each complete draft inside the auction left 2 of 39 steady nights with a temporary host, against 3.
Random ranks, with moves only to a higher one, exclude cycles altogether. They halve an item's partners, so they run only where a plan needs such a host, and left none of 45.

## Open

Two nights of 3,000 VMs stay short of the incumbent's count by 0.6 to 0.9 hosts. In mixed `compute-optimized`, CPU demands are noisy multiples of one unit, and a host holds one more unit only if
nearly all its VMs are below the mean. No exchange of three items crosses that barrier. Starting from the incumbent's patterns gives 1,440 moves there, where one more host needs about 770.
