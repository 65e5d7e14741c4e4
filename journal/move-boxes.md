# A bound on moves at every size: box prices

**Problem.** Each host's count tree reads every item, so there was no priced bound above 12,000 items or with costs. At 10,000 VMs and four on a host, a pass with 40 s of work was late and proved 0.
Prices from shards do not help: a host would select, among forty shards, the items that each has overpriced.

Nights and conditions are those of [move-limit.md](move-limit.md). "LP" is the estimate of the relaxation with a price for each item.

## The idea

If prices are a superadditive function F of the demands, the items that arrive in a hole r are worth at most F(r). A host's value then needs a search over its own items only, with 10 to 20
evaluations of F. Any such F is sound, so the question was which family is close to the LP and can be optimized.

| Family, at a limit of about 300 | Balanced `cloud-noise` | Random `cloud-noise` | `database-replicas` | `dedicated-catalog` |
|---|---|---|---|---|
| Counting | 238 | 238 | 102 | 154 |
| LP | 282 | 312 | 368 | 297 |
| 16 rounding functions of linear forms, trained by gradients | 217 | 211 | | |
| **Copies of boxes, which are added while more of them move than find room** | 260 | 293 | 169 | 243 |
| The same with five times the trials | 260 | 296 | 170 | 244 |
| Boxes cut by one or three slanted planes | 260 | 296 | 186 to 191 | 245 |
| One plane, and five times the steps | 260 | 297 | 186 | 245 |

The gradients ended below the counting bound: nearly every hole must be worth 0, and a unit that reaches 0 everywhere has no gradient left. With fixed boxes the problem is concave, and converges in 100 steps.
The planes triple the work and the verifier's rule for little. The limit is the family: a hole that holds either of two items counts for both boxes, and that is the usual case with five full resources and four VMs on a host.

An early version seemed to prove 172 million moves. It capped the copies at 1,000, which is not superadditive, and the search found tiny boxes that exploit the cap. The verifier has no cap.

## Enumeration instead

The other design kept a price for each item. A k-d tree over the items and a table of the rounded knapsack, with a million cells, prove each hole.

| Variant | Result |
|---|---|
| On converged prices | 349 of 368 on `database-replicas` in 9 s, where the count trees take 100 s; 301 of 312 on `cloud-noise`; below 0 on `dedicated-catalog` |
| 8 levels for each resource instead of 16 | Below 0 on all |
| Only undominated items, with unlimited copies, on the prices of a 1.5 s task | 245 and 181 on two nights, below 0 on six |
| Lowering the prices that refute an unused host | 43 to 189 on three nights, below 0 on five |

One small item with a price of 0.1 fills the table sixteen times, and the search then drowns in ties. It would need clean prices first. It stayed a prototype outside the repository.

## Results

| Night | Counting | Boxes | Best plan |
|---|---|---|---|
| `cloud-noise`, 25,000 VMs, fewest hosts | 2,432 | 5,488 | 10,819 on two more hosts |
| The same on four host types | 4,639 | 6,203 | 10,375 |
| `database-replicas`, 25,000 VMs | 2,432 | 5,000 | 11,618 on 32 more hosts |
| Steady `vps-resident`, 10,000 VMs | 115 | 243 | About 840 |
| Eight steady nights of 3,000 VMs | 1,259 | 1,474 | |

Each took 1 s of work, whatever its size, because a step reads a sample of 3,000 hosts. On steady nights the moves come from overloads and single pairs of VMs, and count trees remain far stronger.

Under the limit, the hosts between the plan and the bound fell from 7 to 204 with counting to 5 to 62.

## Next

A hole's value should be the best of several boxes, not their sum. That is a small knapsack over a few hundred generators, which the verifier would have to solve too.
