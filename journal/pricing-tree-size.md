# Making the root pricing tree small

## Problem

With LP prices and a few fixed Lagrangian multipliers, the tree that proves the rounded-up LP had up to 1e30 estimated nodes
on the hard nights. 32 workers search about 2e10 nodes in two minutes. All sizes below are sampled estimates from single
runs, in nodes or in work units (about 1 ns).

## Learned multipliers

Sample the tree, solve the five-row LP of sampled nodes, and take the duals that prune the most sampled nodes.

| Nodes | 11 fixed vectors | up to 11 learned | up to 59 | up to 251 |
|---|---|---|---|---|
| `roadef_a2_2` | 7e30 | 22 | 21 | 21 |
| `materna_large_1000_2` | 5e30 | 250 | 140 | 150 |
| `materna_small_1000_3` | 3e9 | 3e5 | 3e5 | 3e5 |
| `new_class5` | 4e7 | 2e7 | 5e6 | 4e6 |
| `measured-bind5-k05` | 8e11 | 2e11 | 5e10 | 4e10 |

We had expected the nights with 10 to 30 VMs per host to be the hardest, and to need an LP with fluid small VMs. They are
the easiest. The LP already prices their small VMs almost linearly, and the one vector that matches those prices prunes
everything, while a vector that is slightly off prunes nothing. The fluid LP was never built: with one linear price for all
small VMs its bound is a convex combination of the volume bound and the bound of the large VMs alone.

More vectors cost time per node but won overall. With at most 27, 43 and 59, the projected search time was 349, 174 and
168 s on archetypes at 6 VMs per host, and 6,200, 1,470 and 500 s at 8.

## Spending the slack

The size is very steep in the threshold. `measured-bind5-k05` has 3.5e11 nodes at 1.000 hosts, 5.5e9 at 1.003 (all of its
slack, spread evenly) and 2.5e7 at 1.006, because 96% of its nodes miss being pruned by less than 0.002. So it pays to lower
only the prices of the types that occur in the tree.

| Work units | `measured-bind5-k05` | archetypes, 6 per host | archetypes, 8 per host |
|---|---|---|---|
| Even slack | 7.5e11 | 5e12 | 3e14 |
| 10 greedy discount steps | 1.2e10 | 1.1e11 | 3.4e13 |
| Frank-Wolfe steps for 1.5 s, reselecting the vectors | 8.8e9 | 8.6e10 | 3e11 |

Counting a node's LP completion in the gradient, or taking the square root of the frequencies, changed nothing (1e10 to 2e10).
Steps of 0.03 and 0.06 were equal; 0.12 was up to 50 times worse.

## Branching order

| Work units, after greedy discounts | Price | Highest relative demand | Squared norm | Demand + 5 reduced profit |
|---|---|---|---|---|
| `measured-bind5-k05` | 1.4e10 | 1.2e10 | 1.2e10 | 1.3e10 |
| archetypes, 6 per host | 1.5e12 | 1.5e11 | 2.7e11 | 1.9e11 |
| catalog-io, 4 per host | 4.6e10 | 4.7e10 | 1.2e11 | 2.1e11 |

The highest relative demand was never far from the best, so the order is not searched per instance.

## Catalogue sizes

Fresh instances with catalogue CPU and memory got no bound at all. Their LP exceeds the volume because the sizes do not
divide the host, which no linear bound sees, and the tree enumerates VMs that differ only in I/O. Usable capacities fixed
two of them (1e2 and 2e7 work units). The next seed still had 8e15 and 2e23, because small VMs of price 0 make the whole
capacity reachable. Projection onto the catalogue dimensions proves those in milliseconds. A general bound over clusters of
similar VMs might cover archetypes too; it was not built, because the verifier would need a second search.

## The estimator

The sample is stratified by how many VMs a node still needs. On `materna_large_1000_1` it still alternated between 1.5e3
and 3.7e12 nodes, from one rare subtree. Weighting a parent by its number of children cut the standard deviation of log10(size)
from 0.22 to 0.15 on archetypes at 8 per host, and left it at about 0.06 elsewhere. As estimates can fail, a prover searches as much
of its tree as it can, and a tree that outlasts its estimate can be replaced.

## Still out of reach

At 10,000 VMs and 4 per host, the work for a bound about 2, 5 and 10 hosts below the LP estimate:

| Shape | 2 | 5 | 10 |
|---|---|---|---|
| replicas | 6e10 | 1e10 | 4e9 |
| archetypes | 4e11 | 1e11 | 4e10 |
| catalog-io | 2e14 | 3e11 | 2e10 |
| heavy-tailed | 4e17 | 3e15 | 3e13 |

These LPs had 40 s on one core and had not converged. Better prices should help: on `measured-bind5-k05`, four more rounds
of the LP shrank the tuned tree 3.6 times. Also open: catalog-io at 12 per host (seed 7), with an LP near 83.2 and 1e32 units.

With 1% noise on every demand, `materna_small_1000_3` also stays open, although the original needs 1,092 nodes. The LP still
reaches 113.22, by pricing each VM at its memory rounded to a multiple of 1/32. The noisy sizes have too many sums for a usable
capacity and too many values for a projection, and no linear bound sees the rounding. A projection onto that one dimension,
with the dynamic programming bound and these prices, should prove it; it was not built.
