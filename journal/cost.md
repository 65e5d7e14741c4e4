# Minimizing the cost

[docs/cost.md](../docs/cost.md) describes the option, and [docs/design/host-types.md](../docs/design/host-types.md) has the argument for the bound. This entry has the decisions and the measurements.

## One objective

Each host type has a positive integer cost, and `HostSupply` computes the objective from the counts per type. The fewest hosts is the case in which every cost is 1, so the search, the
certificate and the verifier have no second code path.

- The costs are divided by their greatest common divisor. Equal costs then give the same run as `--minimize hosts`, and "one better" is the smallest step that can exist.
- A record stores `extra_cost`, the cost less 1. Records of runs without costs keep their bytes.
- A cost of 0 was refused at first: the number of hosts within an objective would have no limit, and the bound uses that limit. Such a host now stays on and adds the constant 1 to the objective,
  so no search and no proof rule changed. The other design, not built, multiplies the other costs by the number of such hosts plus 1. It could power them off, but one cost would then have several
  objectives, and the bound on moves would no longer hold for every plan of that cost.
- `hosts` and `lower_bound` in `result.json` stay numbers of hosts, because scripts read them as such. Only `gap` changes its unit, since `status` and `--max-gap` are defined by it.

## The bound

A leaf of the tree of host counts says that no counts within the cost satisfy a cut. With unit costs, the best counts take the types with the largest coefficient. With costs this is a
knapsack, and the verifier checks its fractional relaxation in exact integers. Integrality comes from the splits alone, so the verifier contains no search.

Splits on single types were not enough. Restrictions divide one hardware model into many types of equal cost, and a split on one of them moves the fraction to its sibling. A split on a
*cost class*, the total count of all types of one cost, removes it. The search got the same notion: it exchanges hosts between classes to meet a cost.

| Night (1,000 VMs, seed 1, 4 workers, 40 worker-seconds) | Gap before | Gap with cost classes |
|---|---|---|
| `vps-resident-t2-rules` | 1.83% | 0 |
| `series-large-t2-rules` | 0.50% | 0 |
| `game-servers-t2-rules` | 0.31% | 0 |
| `dedicated-catalog-t3-rules` | 1.19% | 0.89% |

The work of the splits is limited. Without a limit, round 0 took 12 s on a night with 150 cuts.

## Moves

The relaxation for moves has a row for the number of hosts, and its certificate depends on that row. With costs, the relaxation and the dives run on a fixed set of hosts within the cost.
That finds plans, but proves nothing about other sets, so the only published bound is the counting bound as a fractional knapsack.

Against annealing alone, with the same limit, the dives changed the moves from 303 to 276 (`in-memory-t4`), 133 to 129 (`vps-resident-t2`), 216 to 224 and 739 to 809 (the same two with
restrictions). The last two ended without an executable order. A cost search rarely closes its gap, so it does not end early, and the migration phase got only its reserve. The reserve is
therefore five rounds and up to 45% of the limit.

## Measurements

`bench/generate DIRECTORY --suite mixed --costs --vms 1000 3000 --seed 21`, 8 workers, 60 s, five runs at a time on 32 cores, 32 of the 48 nights. This was before the limit on the
splits and the larger reserve. All plans were executable, and all proofs passed their check.

| Nights | Target | Met | Proven optimal | Misses |
|---|---|---|---|---|
| 16 without restrictions | 0.5% | 14 | 7 | `compute-optimized-t5-n3000` 1.29%, `dedicated-overhead-t4-n1000` 0.61% |
| 16 with restrictions | 1% | 12 | 6 | `database-replicas-t3-rules-n3000` 4.17%, `compute-optimized-t5-rules-n3000` 2.12%, `analytics-t3-rules-n3000` 1.27%, `compute-optimized-t5-rules-n1000` 1.18% |

The misses have three causes:

- The bound is 1.11% below the LP value on `compute-optimized-t5-n3000`, and the plan is 0.18% above it.
- The plan is 0.60% and 1.10% above the LP value on the two nights of 1,000 VMs, which is less than one average host.
- On `database-replicas-t3-rules-n3000` the incumbent was within 0.14% of the LP value, but the migration phase found no order for it in time and delivered a more expensive plan.

With the limit on the splits and the larger reserve, the three misses with restrictions at 3,000 VMs fell to 2.26%, 1.18% and 1.10%. `compute-optimized-t5-n3000` stayed at 1.29%: no prover
finishes there, so the bound is still that of round 0. A random sample of 15 nights of the fresh seed 22, under the same conditions:

| Nights | Target | Met | Proven optimal | Misses |
|---|---|---|---|---|
| 7 without restrictions | 0.5% | 5 | 2 | `database-replicas-t3-n3000` 0.82%, `dedicated-catalog-t3-n3000` 0.52% |
| 8 with restrictions | 1% | 7 | 5 | `database-replicas-t3-rules-n3000` 3.96% |

One of them, `analytics-t3-rules-n1000`, had a gap of 0.13% but exited with status 5. In a second run its cheapest plan had 778 moves against a bound of 188, and a plan that cost 0.7% more had 471.
The threshold of that status was left alone, because the plan is the barely repaired incumbent that the status exists for.

For a while the command then delivered the cheapest plan that did not move most VMs (6b039c51). That broke the fifth promise, which is the best incumbent at the deadline, and was removed
once the plan of an unfinished phase counted as executable at the deadline.

Two measurements for the fewest hosts, with seed 31, 8 workers and four runs at a time:

- `--suite distinct --vms 1000`, 60 s: all four nights were proven optimal and executable, in 3 to 43 s.
- `--suite mixed --vms 10000`, 120 s, four random nights: the gaps were 0, 0, 1 of 2,157 and 4 of 806 hosts. The last, `compute-optimized-t5-rules`, exited with status 5 at 9,522 moves.

## Open

- A bound on moves from the relaxation, with a row for the cost.
- A second cut from prices, at the counts where the first is weakest.
- `--spare-hosts` does not constrain the search. The cheapest placement can use more hosts than the smallest one, and leave too few spares.

## A cheapest plan that the migration phase does not reach

`analytics-t3-rules-n1000` of `bench/generate --suite mixed --costs --seed 22` ended with exit status 5. The first guess was a weak bound on moves, which makes any plan look unsearched. It was wrong: the search came within
0.05% to 0.13% of the bound late in the run, and no task repaired the current placement at that cost, so the plan moved 931 to 956 of 1,000 VMs. The table held a plan with 385 to 404 moves that cost 2.2% more.

Such a run now delivers that row, with exit status 0 and a gap of 2.26% (4 workers, 100 s, a loaded machine). Rows between the two would lower that gap, and were not tried.
