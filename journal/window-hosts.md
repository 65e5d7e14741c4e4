# Which hosts to empty within a window

## The problem

Every search selected the hosts to empty by their moves. The time to empty a host depends on its memory over its link, so the hosts with the fewest VMs can
be the slowest. `WindowPlans` only shortened such a plan, and a short window then gave no move. `WindowHostsTest` has the smallest case: two VMs of 100 GiB
against four of 2 GiB, in 2 minutes.

The case that raised the suspicion was no fault. The estate's cluster prod-a gets no move in 10 minutes, but its quickest host needs at least 621 s.

## The options

Marking slow hosts as required in `HostSelection` was not built. It reaches only the repairs, and not the auctions, and it does not select the targets.

`WindowSearch` instead runs `DirectEvacuation` with the estimates of `LinkLoads`, and offers the placements like any other. No bound reads them. It has two estimates.

- *Sums*: each host sends and receives for at most the window, or for a random share of it. This suits hosts with similar VMs.
- *Equal steps*: the time is divided into equal slots, each move takes one, and a longer move is excluded. The number of slots is that at which the most hosts can be emptied.

The table has the hosts of the delivered plan. These are single runs with two workers on an overloaded machine. The first four rows are the estate's clusters with
`--headroom cpu=20%,memory=10%`. The mixed fleet has 9,919 VMs on 800 hosts with links of 1, 10 and 25 Gbit/s, and each host has only small, medium or large VMs.

| Input, hosts | Window | Before | Sums only | Both, as built |
|---|---|---|---|---|
| data, 20 | 10 min | 20 | 18 | 18 |
| prod-a, 40 | 11, 12, 13 min | 40, 33, 28 | 28 at 12 min | 40, 31, 28 |
| prod-b, 20 | 7, 10 min | 20, 13 | 20, 13 | 20, 13 |
| vdi, 42 | 7, 10 min | 40, 24 | 40, 24 | 40, 24 |
| Mixed fleet, 800 | 6 min | 799 | 790 | 742 |

Where the window costs hosts, the search gets 15% on top of the work of each opening, repair and trade-off task. The runs took up to 2.3 times the worker time, partly for further rounds and partly due to the load.

## Wrong guesses

- Sums alone seemed enough. On the mixed fleet they emptied 238 hosts in a plan that exceeded the window by 1,430 s, because a step lasts as long as its longest move
  on any host. The parts of that plan that fit emptied two hosts.
- The first version ran only after those three kinds of task. A fleet that is searched in shards may end without any of them, so its first pass has a task `WINDOW`.
- Slow targets were blamed for the mixed fleet's result before that was known. The rule against them in `LinkLoads.canReceive` was not measured by itself.

`PlanTrimmer` also returns hosts to a plan, but shares no logic with `WindowPlans`. It ranks hosts by the moves that they save, and needs no order. `WindowPlans` cuts the ordered moves, and so ranks hosts by time.

## What remains

With both estimates, prod-a at 12 minutes is three hosts worse than with sums only. Half the attempts go to equal steps, and the shares changed from 0.4–1 to 0.6–1; the cause was not isolated.
The next design is one descending profile of step durations under which the sorted moves of every host must lie. It would include both estimates.
