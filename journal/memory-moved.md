# Memory moved

**Problem.** Plans were compared by moves alone. One night moved 432 GiB in 13 moves, where a CP-SAT placement has 141 GiB with the same
hosts and moves, and another moved one VM of 384 GiB instead of two of 2 GiB.

**Decision.** `PlanGoal` breaks ties by memory, and adds `--move-cost-per-gib` to the cost. `MemorySearch` makes six short attempts,
alternately a repair of the current placement and an annealing of the best plan, with a cost for each VM's memory.

A weight that only breaks ties is far below the annealer's temperatures, so the search has two. The *guide* is what a step pays: the mean
move's memory costs 0.1 to 1 moves, drawn for each attempt. The true cost decides which feasible state is kept.

## Tuning

The two opening tasks on 19 nights of 1,000 VMs with 3 to 40 moves, from `bench/migration-week`. Memory is the geometric mean, and work is
in reference seconds, so the busy machine does not matter. The moves vary by a few in all, because a plan may trade ten of them for a
temporary host.

| Variant | Moves | GiB | Work |
|---|---|---|---|
| Ties broken, but no search | 320 | 354 | 1.51 |
| Six attempts on up to 25% of the budget | 322 | 282 | 1.75 |
| Only repairs | 323 | 298 | 1.75 |
| Only annealing of the plan | 319 | 294 | 1.75 |
| 2, 4 and 12 attempts | 321 | 305, 295, 299 | 1.75 |
| Guide of 0.05 to 0.3, and of 0.5 to 2 | 320, 325 | 294, 303 | 1.75 |
| Up to 50% of the budget | 323 | 280 | 1.87 |
| Up to 12%, four attempts | 327 | 294 | 1.66 |

The differences among the middle rows are near the noise. A repair finds another host to empty, and the annealing keeps a packing that
a repair does not find again, so both stay.

## Result

On 40 other nights:

| | Moves | GiB | Work |
|---|---|---|---|
| Memory ignored | 576 | 306 | 1.50 |
| Up to 25% | 579 | 233 | 1.73 |
| Up to 12% (the default) | 579 | 238 | 1.65 |

The night of 432 GiB moves 133 to 140 GiB over five seeds, so the CP-SAT placement was not optimal in memory.

## Limits

- The search gets only the work that the moves leave, so that a tie-breaker takes nothing from them. A night that uses its whole opening
  for moves and then ends gains almost nothing: about a third of these.
- Not tried: memory in the column generation, whose values are whole VMs. That would also give a bound on the memory.
