# Local search: overload weights or a priced pool

The priced pool of this entry became the ejection search, which a [sequential fill](solver-portfolio.md#the-ejection-search-and-the-sequential-fill) later replaced.

## Problem

The prototype's weighted overload search closes the trace-derived nights at once, but stays one to four hosts above the best
known count at 4 to 10 VMs per host. The plan was to port it and make its kernel faster. The loss per host falls only with about the
fifth root of the number of exchanges tried, so a kernel several times faster could not close a host. Other designs were tried first.

All runs used one thread of a busy machine. Unless stated, each figure is a single run, with a noise of about 0.1 to 0.3 hosts.
Short names: k08 and k05 are `measured-bind5-*`; k10, k06 and k04 are `uniform-bind5-*`; pan1 is `panigrahy_class1`.

## Designs, as C++ prototypes

Extra capacity, in percent, needed to fit the best known host count after 2 s:

| Design | k08 | k10 | k06 | k04 | k05 |
|---|---|---|---|---|---|
| Overload search, linear penalty, up to 2 for 2 | 0.75 | 0.08 | 0.38 | 1.62 | 5 or more |
| Same, weights that start from each dimension's slack | 0.64 | 0.06 | 0.38 | 1.54 | 5 or more |
| Same, weights grow only when no move gains | 0.71 | 0.06 | 0.34 | 1.46 | 5 or more |
| Same, up to 3 for 3 | 0.83 | 0.10 | 0.30 | 1.70 | 5 or more |
| Same, fixed penalty of 1% per violated constraint | 0.52 | 0.06 | 0.22 | 1.32 | 1.13 |
| Feasible hosts and a priced pool, all hosts open | 1.36 | 1.36 | 2.22 | 3.61 | 1.60 |
| Same, four hosts' worth left in the pool (assumed to pack) | 0.68 | 0.16 | -0.02 | 0.71 | 1.13 |

The concave penalty went into the overload search. The pool was the worst design while small and the best once large: quality is
set by the number of pool subsets, not by time. That led to starting with a large pool and shrinking it.

From here on the measure is hosts in use plus the fill of the last one, minus the best known count. Zero or less is a success.

| Shrinking pool | k08 | k10 | k06 | k04 | pan1 |
|---|---|---|---|---|---|
| Constant price increment, 2 s | 1.57 | 0.19 | 0.65 | 3.87 | 2.91 |
| Increment in proportion to the squared pool size, 1 s | 4.90 | -0.02 | -0.39 | 0.68 | 0.38 |
| Same, and weights that level the pool's dimensions | 3.93 | -0.05 | -0.36 | 0.54 | 0.38 |
| Same, and increment in proportion to VM size | 0.99 | -0.04 | -0.42 | 0.42 | 0.62 |
| Same, to the cube of VM size | 0.60 | -0.04 | -0.45 | 0.63 | 0.24 |

With a constant increment, k04 stood at 0.0 with 87 VMs in the pool and at 2.4 with 11: a small pool forces bad exchanges into every
host. The increment is a temperature and has to fall. Heavy tails then leave their large VMs for last, unless large VMs gain price faster.

## Changes in Java, each by itself

Means over 4 to 8 hard instances. Rows have different baselines.

| Change | Before | After | Kept |
|---|---|---|---|
| Select the larger of two random pool VMs | 0.76 | 0.64 | Yes |
| Start from large VMs spread over the hosts, not from first fit | 0.71 | 0.54 | Yes |
| A minimum price rate of 0.3 for small VMs, not 0.03 | 0.71 | 0.58 | Yes |
| 256 subsets per host, not 128 | 0.32 | 0.19 | Yes |
| 512 subsets per host, not 256 | 0.29 | 0.37 | No |
| A stronger integral term in the dimension weights | 0.32 | 0.24 | Yes |
| More pool subsets of four and five VMs | 0.22 | 0.26 to 0.42 | No |
| A second, quickly decaying surcharge, as a tabu list | 0.99 | 1.06 | No |
| LP duals as base prices, best of ten settings | 1.06 | 1.10 | No |
| Decay of the surcharges | 0.32 | 0.29 | No: within the noise |
| Smoothing of the surcharges toward a function of size | 0.32 | 0.30 | No: within the noise |
| A long, hot phase at the full pool size | 0.32 | 0.47 | No |

The commit "Try LP prices and transient surcharges in the pool search" has those two. LP duals were the surest guess, and wrong: on
dense instances 8 s of column generation had not converged, and on sparse ones (`new_class1`: 6.8 to 2.9) dives are still far better.
Two runs of an evolution strategy over 16 to 22 constants gained about 0.1 and nothing.

A second wrong guess: passes of 30 s were no better than passes of 5 s (0.30 both) until hosts had 256 subsets. So a pass is not carried
from task to task.

## The index

| Design | Result |
|---|---|
| One bitset per column and level, scanned whole for each query | About 220 ns per query at 8,000 entries: L2 misses |
| Tiles of 512 entries, a batch of queries per tile (commit "Tile the dominance index and start the pool search from spread large VMs") | About 6 ns per tile. The same loop in C took 5 to 6 ns, and 3.4 to 4 ns aligned |
| 64 levels, not 128 | A third less time with tiles, at equal quality |
| Entries sorted by price, with an unsorted tail | A query scans 2% of the entries in its range and 6% in the tail: about 95 ns at 20,000 entries, all overheads included |

The range was expected to hold 10 to 20% of the entries, and the sorted index was nearly left out for that reason. With it, 10,000 uniform VMs
at four per host reached 4.6 above the volume bound in 4 s of work; tiles took 15 s for 4.3 to 5.4. The vector loop now gains 1.0 to 1.5 times
over a scalar one on the whole search. With 128-bit vectors on JDK 17 it was 2.5 times slower, so those use the scalar loop.

Neither kernel reaches half of its roofline on this machine (33% for the scan). Unrolling the scan would raise the benchmark's figure,
but real scans are one to three vectors long.

The overload search uses plain float loops that the compiler vectorizes, since an easy night ends before Vector API code is compiled: a cold
JVM closes one in 0.07 to 0.13 s.

## First fit

Round 0 has no work budget, and first fit took 2.6 s at 20,000 VMs with 50 resources. Scanning only the newest hosts takes 0.3 s there and uses 4% more
hosts, which the local search recovers. The limit does not apply at 10,000 VMs with five resources, where a cold JVM takes 0.1 s.

## Not solved

- `materna_large_1000_0` and `_2` stall at 32.58 and 32.39 hosts under every setting. In the first, one VM takes 99% of a resource, and its host
  held only 14% of the binding one, whose total slack at 32 hosts is 21%. So 33 is probably optimal.
- The Falkenauer triplets of 120 items and more stay one host above the optimum after 2 s. Below four VMs per host, dives are needed.
- On three fresh seeds of the generator, from 5 VMs per host up (leaving out `measured-bind5-k05` and `flavors*-k06`), 31 of 36 instances met the volume
  bound in 5 s with tiles. The sorted index closed two more on some seeds. The last three have 0.11 to 0.32 hosts of slack.
