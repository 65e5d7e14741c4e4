# Proofs from the outliers alone, and the nights that stay open

## Problem

Twelve of the 2,000 nights of midnight seed 6101 kept a gap of one host until their deadline, most with an LP of 0.003 to 0.07 below an integer. We also generated 2,970 nights of all 27 hosting shapes, with seeds from 7000
and one night's drift. After 20 s of work 37 were open: 17 of the 30 `analytics` nights of 1,000 VMs, 8 of the 30 `services-equal` ones, and 12 others. More than half had an LP *above* an integer.
We tuned on both sets. Work is in seconds of work units, on 8 slots in virtual time, from single runs.

## Which side is missing

We enumerated the patterns of the four `analytics` nights of 200 VMs up to a reduced cost of 0.016, which are 47,000 to 100,000, and ran belief propagation on them. The Bethe entropy at a total reduced cost equal to the slack
estimates the logarithm of the number of placements. It is a statistical estimate, interpolated between two temperatures. No solver confirmed it.

| Night | Slack | Entropy | Reading |
|---|---|---|---|
| `analytics-n200-35` | 0.035 | -4 | Probably no placement |
| `analytics-n200-21` | 0.048 | -4 | The same |
| `analytics-n200-44` | 0.055 | 7 | Probably about a thousand |
| `analytics-n200-45` | 0.055 | 5 | Probably about a hundred |

So these nights are at the threshold of exact cover, where both a search and a proof are hardest. We had expected that so small a slack leaves few patterns and a small tree. The pool tree's root does fit, in 2.5 s, and reports a gain of
0.009 and 0.018 per level. That is an artifact: a probe sees five columns per type, and selects the pairs whose substitutes are missing. We solved both children of about 650 pairs over the whole core:

| Night | Best pair: Together, Apart | Share of the pool tree closed in 25 s | Leaves if every node had such a pair |
|---|---|---|---|
| `analytics-n200-35` | 0.0051, 0.0016 | 1.5% | About 4,000 |
| `analytics-n200-45` | 0.0061, 0.0032 | 0.2% | About 5,000 |

A node takes 0.05 s and an exact trial of one pair 0.4 s, so even perfect branching needs more work than an open night gets. Three fresh nights at five VMs per host had no core within 20 s. The pool tree therefore still does not run at 200 VMs.

## Subset-row cuts in the proximal master: lost

Earlier entries name this as the next design, since HiGHS had gained 0.05 to 0.17 host on our columns. A cut is an ordinary covering row of the master, "some host holds an odd number of these VMs", and the walks price net of the penalties.
We separated over the VMs whose prices are not linear. The code is in the commit "Try subset-row cuts in the proximal master".

| Nights | Gain, in hosts |
|---|---|
| Four `analytics` of 1,000 VMs | 0.001 to 0.010 |
| Four `services-equal` of 1,000 VMs | At most 0.001 |
| Six of 200 VMs | At most 0.001 |
| `cloud-groups-n1000-15-00` | 0.007 |
| `database-replicas`, `in-memory` of 1,000 VMs | 0 to 0.02, and 0.05 |

None was enough. The gain of HiGHS probably came from the columns that it lacked. These figures are from heuristic pricing.

## The prices are linear

A plot of each price less its best linear fit showed what half of 22 hard nights have in common: all but 2 to 200 VMs lie on the fit, within the noise of the master. That noise is what makes their trees huge.
The [waste bound](waste-bound.md) of regions avoids it, but knows only one binding dimension. With a combination of dimensions as the limit of the prices, the LP takes 0.01 to 0.3 s:

| Night | Full LP | Outliers | LP of the outliers | After a pass | Work of both |
|---|---|---|---|---|---|
| `services-equal-n1000-s7011`, with a bound two hosts short after 48 s | 124.492 | 96 | 124.475 | 124.432 | 0.4 s |
| `services-equal-n1000-s7012` | 75.067 | 8 | 75.066 | 75.037 | 0.3 s |
| `analytics-n1000-s7013` | Below 207.59 | 90 | 207.34 | 207.07 | 1.1 s |
| `services-equal-n1000-10` | 128.12 | 98 | 128.12 | 127.66 | 2.6 s |

| Change, by itself | Effect |
|---|---|
| Unit counts as further measures, which start with the coefficient of their dimension (kept) | `cloud-groups-n1000-06-17`: 106.99 to 108.03. `database-neighbors-n200-32`: 22.80 to 22.98. From a plain fit, the ascent never got there |
| Steps that grow while their direction stays (kept) | 124.472 to 124.493, 24.989 to 24.995 and 13.994 to 14.004 on three nights |
| Moving the master's prices with their limits (kept) | Nothing at the root. We added it when growing steps had left two LPs 0.15 and 0.5 too low, and did not measure it apart there |
| Outliers from an excess of 0.003 instead of 0.01 | `analytics` gains 0.2 in the LP, and its pass no longer finishes in 2 s |
| Classes down to two types in the tree | Passes up to twice as long, for about the same bound |
| A pricing tree for these prices | 8 to 270 s at a discount of 0.2 on `analytics`, and over 10^7 s on `services-equal` |
| A count tree without leading positions, for catalogue sizes (in the commit "Prove bounds by prices that are linear but for the outliers") | It won on one root, 1.8 s against over 5 s. At a slack of 0.009, 71 of 76 passes did not finish, where every pass with leading positions and enough budget did |
| Passes of 12 to 16 s instead of 1 to 2 s | The loss falls from 0.47 to 0.28 and from 0.40 to 0.38 on two `services-equal` nights. So a pass is not divided among tasks |

The last two nights have outliers of half a host, whose subtrees are nearly as large as the whole tree.

## Branching on the outliers

In `database-neighbors-n200-32`, one VM takes 99% of a host's IOPS. The LP mixes two sets of partners for it, of which one leaves too much CPU for the other 22 hosts, and the other too much memory. The full LP of a node
never moved its prices that far. In `cloud-groups-n1000-15-00`, the trials of the full LP saw gains of 0.0002 to 0.0008, and those of the outliers' LP 0.004 to 0.027. So a node of strong branching tries that LP first.

| Night, with the placement searches and the root LP disabled | Before, with all kinds | Now |
|---|---|---|
| `database-neighbors-n200-32` | Open after 675 worker-seconds | 3 nodes, 1.3 s |
| `cloud-groups-n1000-15-00` | Open after 120 nodes and 300 s | 7 nodes, 12 s |
| `services-equal-n200-22` | Open | Open after 27 s. Some leaves have whole hosts for all outliers and an LP of 24.999 |
| `database-replicas-n200-12` and `-n1000-04-05`, in a prototype | Open | Open. The CPU alone gives exactly 42 and 250, and nearly no branch gains |

The root LP of small nights got no slot once strong branching had started, and its estimate stayed 0.02 to 0.07 too high. It now gets slots for two more rounds. We did not measure that apart.

## Other failures

- **A dive on the outliers, then a sequential fill of the rest.** It found no placement on ten nights. The LP uses the slack of every resource, so the rest is full in two to four dimensions at once.
- **Exact pricing in a loop with the LP, with discounts learned on the way.** After 8 s, the trees of four `analytics` nights were still 10 to 1,000 s. Learning the discounts takes about a hundred samples.

## Result

Fresh nights with seeds from 8000, on which we did not tune, each stopped after 25 s of work. Before is 6ccb75f3. The hosts are the same on every night, and 611 of the 658 nights have the same result, work and critical path.

| Nights | Count | Open | Work | Geometric mean of the critical path, 0.1 s added and removed |
|---|---|---|---|---|
| `analytics`, 1,000 VMs | 12 | 5 to 4 | 238 to 178 s | 3.41 to 2.54 s |
| `services-equal`, 1,000 VMs | 12 | 0 | 70 to 32 s | 0.74 to 0.59 s |
| Other shapes, 1,000 VMs | 300 | 1 | 157 to 160 s | 0.157 s, unchanged |
| `analytics`, 200 VMs | 10 | 3 to 4 | 112 to 109 s | 1.14 to 1.09 s |
| Other shapes, 200 VMs | 260 | 0 | 14 s, unchanged | Unchanged |
| The nightly suite | 64 | 5 | 202 to 201 s | 0.191 to 0.192 s |

Three nights became slower by more than 3 s: 22 to 31 s, 24 to 34 s and 2 to 6 s. So as many nights are open at that limit as before, and the gain is a sixth of the hosting nights' work.

With all kinds enabled, `database-neighbors-n200-32` takes 14 s of work, and `cloud-groups-n1000-15-00` takes 62 s with a critical path of 11 s. So eight of the nine nights of `slow-proofs` are proven.
We expect the other eleven open nights of the midnight to stay open, and did not run them to their deadline again. A share of 99.9% would need the nights at the threshold of exact cover, for which we know no method.
The next design to try is for the nights above an integer: one subtree for a whole cluster of nearly equal outliers, which `services-equal` now searches once for each member.
