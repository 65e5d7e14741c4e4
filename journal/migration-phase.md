# The migration phase as rounds

**Problem.** The plan was computed in the client, on a budget taken from the clock. Equal digests gave 494 and 473 moves, `fetch`
computed it again, and its reserve of three times 10 ms per VM left a 5 s run at 2,000 VMs no time to search. The moves had no order.
This reverses the first decision of [planning.md](planning.md).

## Where it runs

| Option | Why not, or why |
|---|---|
| A second run with its own store | Every part of the cluster (catalog, mirror, retention, cancel) would need to know pairs of runs |
| A second objective in the packing problem | The ledger would rest on a quantity that is never proven, and the strategy would gain a further mode |
| A `Refinement` in the engine: heuristic rounds in the same log | Chosen. The hosted driver, the mirror and Slurm needed no change, and the audit two lines |

A refinement that has begun ends before anything else. The first design chose by the remaining time, but a new leader has less
of it, and would have gone back to the search. The search's first round gets no reserve taken from it: on the 2,000 VM case it
goes from 131 hosts to the optimum of 98, and the run ends in 3.5 s of 5.

Three rounds of 0.8 ms per VM lost to two of 1.2 ms: a repair of 0.7 s failed on two of eight tight nights, and one of 1.1 s on one.

## When time runs out

At 20,000 VMs and 15 s, on a loaded machine, the phase gets one shortened round at best. The client then derives the plan:

| The client's work | Moves |
|---|---|
| Map the incumbent onto the hosts, and repair for 0.05 s | 19,060 |
| Repair for 20 microseconds per VM, with the common growth of weights ([migration-search.md](migration-search.md)) | 5,723 |
| The same, but only if no task has completed | 18,999: one shortened task had completed, with a failed repair |

So the client adds its repair whenever no round had its whole budget. The first version read no clock, and missed a 15 s deadline by
a second at 20,000 VMs: a local client runs without the optimizing compiler, so a work unit takes 10 ns there. The remaining time now caps that repair.

## Ordering

A VM is staged on an intermediate host at most once, and only where it also fits beside the host's final VMs. That makes termination certain. Extra rows and
temporary hosts, summed over twelve of 0.1.0's plans (4,995 moved VMs), by the weight of staged volume in the choice of the VM to stage:

| Weight | Extra rows | Temporary hosts |
|---|---|---|
| 5 | 688 | 61 |
| 20 | 930 | 56 |
| 100 | 1,390 | 61 |

The weight is 10. The guess that one temporary host always suffices was wrong: a plan that moves 60% of the VMs among full hosts needs
6 to 15. Each staged VM waits for several others to leave, and each of those for several more. Fewer moves are the only cure found, so the
trade-off table shows the temporary hosts of each plan. The search itself does not see the order; the merge ranks its results by it.

## Binding resources

The old mark (within 5% of the greatest requirement) marked two resources where each kept the other from saving a host. Prices do not
settle that either: a resource can carry most of the dual value and still be one of two. The report now states only what it can show, by
emptying hosts with 25% more of the resource, or by the other totals. Everything else is "unknown".
