# Rounding the LP, with its prices as a resource

## Problem

With the bound available after about a second, the placement would be the critical path. On the 81 fleet nights (seeds 1
to 3), given the optimum as its target, local search needed over 1 s of work or failed in 1.5 s on 17. One backtracking dive
took over 2 s on most catalog fleets, so a task of 3 s rarely finished two.

All figures are deterministic work on one thread of a busy machine, from throwaway harnesses. One second of work took 1 to
1.5 s there.

## Designs

Nights of those 17 that reach the optimum within 0.5 s, after 1 s of column generation, one seed:

| Start | Search | Nights | Typical work when it succeeds |
|---|---|---|---|
| None | Pool search, then overload search | 5 | 0.4 s |
| None | The same, with the prices as a sixth resource | 12 | 0.35 s |
| None | Overload search with the prices as a sixth resource | 7 | 0.15 s |
| Rounded LP | Overload search | 10 | 0.02 s |
| Rounded LP | Overload search with the prices as a sixth resource (kept) | 12 | 0.002 s |

We expected the start to matter and the prices not to: [local-search.md](local-search.md) had tried LP prices in the pool search in
vain. That was on fleets without size classes, where a price is only a weighted volume. On a catalog, a host that is 0.1% over in memory
may hold a combination of classes that never fits, and the overload does not show it. Its total price of 1.2 does.

Failures in 120 runs of 0.2 s, on the 60 fleets that local search does not close in 0.03 s:

| Change, by itself | Failures |
|---|---|
| LP of 0.25 s from a cold start, price capacity 1.005 | 11 |
| No price dimension | 31 |
| LP of 1 s / 0.1 s / 0.05 s | 11 / 12 / 20 |
| Price capacity 1 / 1.015 | 11 / 12 |

So the LP need not converge. The price dimension never counts as a violation, because rough prices exclude feasible patterns.
Restarting the repair every 0.05 s was no better than one long repair (16 against 15 failures of 24 on tight nights).

The nights that remain have four VMs per host without classes, or less than 0.15 hosts of slack.

## The dive

The dive now tries the repair after every step, on the VMs that are not fixed. Geometric mean of the work per success on 11 to 17
nights that rounding misses; rows have different baselines and a noise of about 10%:

| Change, by itself | Before | After | Kept |
|---|---|---|---|
| Repair all hosts, not only the unfixed ones | 0.48 | 0.71 | No |
| Fix 10% per step, not 20% | 1.16 | 0.78 | Yes |
| Repair for 2 times the step's LP work, not 0.5 | 0.58 | 0.96 | No |
| Repair for 0.2 times | 0.44 | 0.68 | No |
| Repair for longer when the last one came close | 0.50 | 0.45 | No: no gain together with the last row |
| Two more LP iterations at the node to which it backtracks | 0.77 | 0.65 | Yes |
| Backtrack twice as far | 0.50 | 0.54 | No |
| Larger steps with fewer iterations while many VMs remain | 0.50 | 0.36 | Yes, as far as the budget requires |

A fixed rule for the last row did not finish a dive at 10,000 VMs: the cost of a step varies fivefold between shapes. The dive
now measures its last step and paces itself by the remaining budget. `heavy-tailed` at 10,000 VMs then ends at 2,598 hosts in a task
of 2 s and at 2,594 in 6 s; the fixed rule gave 2,632 and 2,621.

On eight tight nights, with 1.5 s and three seeds, the dive failed 6 times, rounding alone 15 times, the pool search with prices 18 times
and without them 20 times. The pool search keeps its slots only where the LP equals the volume.

## 10,000 VMs: disjoint parts lose

The plan was to split the incumbent's hosts into ten stratified parts, dive in each down to 150 VMs, solve the union of those remainders
as one instance, and repeat with a new split. It needs no root LP, and its merge keeps every gain. Hosts after each of three such cycles,
against one task on the whole fleet:

| Night | LP | Parts, 18 s of work per cycle | Whole: LP 10 s, rounding 3 s, dive up to 15 s |
|---|---|---|---|
| `dedicated-overhead` | 811.6 | 812, 812, 812 | 812 |
| `dedicated-resident` | 1,500.0 | 1,504, 1,503, 1,502 | 1,500 |
| `storage-clusters` | 1,036.3 | 1,038, 1,038, 1,038 | 1,037 |
| `in-memory` | 3,164.9 | 3,170, 3,169, 3,169 | 3,165 |
| `database-replicas` | 2,327.0 | 2,339, 2,336, 2,334 | 2,328 |
| `analytics` | 2,068.5 | 2,078, 2,074, 2,073 | 2,069 |
| `heavy-tailed`, 4 per host | 2,589.1 | 2,645, 2,635, 2,630 | 2,593 |

A part has a tenth of the partners for each VM, so its LP is higher, and new splits recover that slowly. The code is in the commit
"Keep the placement prototypes that lost" (d487e1a) (`PartitionedDive`).

The whole fleet had looked out of reach only because its LP did not converge. Pricing took 99% of the time, up to 150 microseconds per move:
nearly equal VMs all pass the coarse filter, and so do the members of a large anti-affinity group. Mean error of the LP estimate on the 60 fleets after 0.1 s:

| Change, each on top of the last | Error in hosts |
|---|---|
| Before | 0.52 |
| Bit masks for conflict groups of 16 or more | 0.41 |
| A limit on the work of a move | 0.35 |
| 12 master updates from the first iteration, not 3 | 0.10 |

Limiting all the work of a move raised the error on heavy tails from 0.11 to 0.48, since their filter scans are long and useful. Only the exact
partner searches count now. At 10,000 VMs, 8 s of work gives 3,164.9 on `in-memory` and 737.9 on `workers-large-pools`; before, 20 s gave 3,159.8 and 888.3.

## The pricing kernel stays at 20% of its roofline

Per window of 64 partners, on three heavy-tailed nights:

| Variant | Nanoseconds |
|---|---|
| Rows by level (kept) | 5.6 to 6.6 |
| Rows by window, so that a scan stays in L1 | 5.4 to 6.2 |
| The same without branches or bounds checks, one test for all windows | 5.6 to 8.8 |

Neither cache misses nor mispredictions limit it, and under 4% of the candidates are false. That leaves the instruction count, on cores that were shared.
The Vector API would test eight windows at once, but it is slow until it is compiled, and this kernel runs in the first 0.1 s of a cold worker. We did not try it.
On the hard fleets the scan is 9% of the samples, and exchange scoring, at 47% of its roofline, is 22%.
