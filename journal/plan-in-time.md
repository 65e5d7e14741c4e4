# The plan in time

## Problem

A plan was a list of steps without times, in the order in which moves happened to fit. On the estate of 122 hosts, 6 of the 52 freed hosts were empty after half
of the plan's duration, and a cluster's steps took 2.5 times as long as its links required: each step waited for one VM of 64 GiB.

Figures are for the estate of four clusters with seeds 1 to 3, `--tolerate-failures 1` and about 790 moves. All orders have the same placements and moves. Times
come from the estate's own model (20 s, 1.3 times the memory, 70% of the link), and not from the product's. *By steps* executes each cluster's `migrations.csv`.
*By dependencies* is an event simulation that starts each move when `schedule.csv` and the limit of two moves for each host allow it.

## Where the priorities enter

| Option | Verdict |
|---|---|
| A sequencer that chooses by priority | Not built. Its order decides how many VMs wait on a third host, so priorities would cost moves |
| Keep each target's arrivals in their order, and only sort the rest | Not built. The first arrivals take a target's free room, whichever host they empty |
| **Reorder a valid sequence: a move overtakes others only if they all still fit** | No move is added, and no order can deadlock. One replay of the target's pending moves decides it |

The same test fills the steps, where a blocked arrival used to block all later ones at its target. That alone took one cluster from 21 steps to 16.

## The order within a host, and the length of a step

Minutes by steps for the four clusters of seed 1, and the share of the freed hosts that are empty at half of the time by dependencies, for seeds 1 to 3:

| Order of a host's departures | By steps | By dependencies | Empty at half |
|---|---|---|---|
| The earlier order, without priorities | 24, 22, 23, 14 | | 12% by steps, seed 1 |
| As in the sequence | 23, 19, 28, 13 | 15.5 | 33%, 35%, 42% |
| Shortest first | 13, 11, 27, 15 | 16.1 | 46%, 35%, 45% |
| **Longest first** | 13, 10, 26, 12 | 15.7 | 40%, 35%, 57% |
| Longest first, and no move joins a step if it takes 30% longer than the step's first | 13, 11, 23, 12 | 16.1 | 31%, 20%, 36% |

Sorting either way aligns the large VMs of all hosts in the same steps, and nearly halves the time of two clusters. Longest first also relieves an overload in the fewest moves, and
gives the joined `migrations.csv` 35 minutes instead of 41. The cap on a step (one condition in `StepBuilder.addStep`) gains a tenth by steps, but moves the urgent long moves down the file, which is the
order of priority for `apply`.

We expected priorities to reach 40% in every cluster. They cannot where nothing is scarce: in three clusters each freed host sends at its link's speed from the first second, so all end
together, and only slowing some down would improve the share. With `--max-total-parallel-moves 6`, 25 of 52 hosts are empty at half of the time by steps.

## The estimate

It sums the steps, although execution by dependencies takes about 60% of that. One figure then holds for both ways of execution, and both checkers can sum it.
Without a stated link speed the estimate assumes one, but `--window` is refused: a wrong guess of ten times would overrun an unattended night.

## The window

The window ranks plans like `--max-moves`, so the same search narrows down the host count. A plan that exceeds it is first ordered again for an early end. With six moves at once, emptying
three hosts and then a fourth leaves four slots idle for half of the time.

## What the links allow

A host cannot be empty before its own link has sent its memory. That floor and an event simulation of the execution by dependencies, both with the product's constants, for the unused seeds 11 and 12:

| Cluster | Freed hosts | Floor of the quickest, s | Mean time until empty, s | End, s | Empty at half of that |
|---|---|---|---|---|---|
| prod-a | 10, 14 | 628, 600 | 634, 627 | 642, 678 | 0, 0 |
| prod-b | 7, 7 | 525, 525 | 567, 541 | 641, 551 | 0, 0 |
| data | 6, 5 | 504, 507 | 506, 522 | 507, 535 | 0, 0 |
| vdi | 28, 29 | 354, 391 | 713, 708 | 1,129, 1,172 | 11, 13 |

In three clusters the mean is within 7% of the floor, and no host can be empty at half of even the longer estimate by steps. Only a slower plan would have a better share. In vdi, 14 targets serve 28 sources,
so the order matters. Starting the host with the least remaining time first lowers the mean by 7% and 1%, and ends 1% and 5% later. Admitting only 12 to 20 sources at once, or serving the busiest target first,
was no better. None was built. Of all freed hosts, 23% are empty at half of their cluster's execution, and 39% at half of its estimate.

The real loss was in the steps. Two moves share a link for the whole step, so a VM of 8 GiB beside one of 64 GiB costs 110 s and saves 34. The estimate of data was 748 s for a floor of 507 s,
and the window is judged by it. `StepTimeLimit` keeps each step as short as its first move alone, unless that move is itself short. Seconds of a prototype without capacities, for seed 11:

| The first move may share its link up to | prod-a | prod-b | vdi | data |
|---|---|---|---|---|
| Any duration, as before | 772 | 654 | 1,285 | 747 |
| Never | 755 | 844 | 1,115 | 547 |
| 40 s | 722 | 672 | 1,063 | 547 |
| 80 s | 669 | 654 | 1,285 | 547 |
| Chosen for each step by the busiest host | 682 | 663 | 1,042 | 589 |

No row wins everywhere, so a plan above its window tries the first, third and fourth. Other plans keep their order. Hosts freed in single runs with seed 11, without `--tolerate-failures`:

| Window | Before | After |
|---|---|---|
| 10 min | 0, 7, 19, 1 | 0, 7, 21, 7 |
| 12 min | 10, 7, 21, 7 | 11, 7, 25, 7 |

On the unused seeds 21 and 22, the totals rose from 26 and 30 to 33 and 38 at 10 minutes, and from 44 and 44 to 49 and 51 at 12 minutes with `--tolerate-failures 1`. No cluster got worse.

The estimate now has less slack. `apply` awaits no step and pairs moves freely, so with exactly the estimated speeds, 4 of those 14 plans would exceed their windows by 3% to 9%. They would end as `part`, with
19, 20, 12 and 23 hosts freed, where the earlier plans free 19, 18, 12 and 21. `apply` therefore [keeps the order of the steps](apply.md#keeping-the-steps) where it must.

## The order of a region's incumbent

An incumbent of 100,000 VMs moves 80,000 of them and meets thousands of deadlocks. Ordering it missed a deadline of 70 s by 76 s, and first fit's placement on full hosts took 375 s.
CPU seconds on a busy machine, for one incumbent with no budget left and with the whole budget:

| Change | No budget | Whole budget | Moves with the budget |
|---|---|---|---|
| Before | 35.8 | 21.9 | 82,642 |
| A random range of the emptied hosts for staging instead of the last 256, no copies of all hosts and units at a deadlock, and no second test of a move whose target is unchanged | 3.5 | 12.6 | 82,898 |
| Fewer candidates for each deadlock above 10,000 units | 3.7 | 6.0 | 84,459 |

The search through all units for an existing staging host now ends after 20 million checks, which takes first fit's placement to about 7 s. What remains is one thread that misses the caches on every check.
