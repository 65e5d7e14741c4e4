# Sharing a cluster among teams

## Problem

Slots and admission were shared among runs, by deadline. So a team with 5,000 queued nights had 5,000 shares, and another team's small night with a later deadline waited for all of them.

## Slots

| Option | Result |
|---|---|
| Divide each run's weight by its team's run count | Not built. With more runs than slots, every waiting run has no attempt, so the weights tie at 0 and the deadline decides again |
| **One dispatcher for each team, under a dispatcher of teams** | The rules within a team are unchanged, and a cluster with one team behaves as before |

The old rule takes slots only from a run above its share. In a backlog each run has one attempt and a share far below one, so nothing was ever taken. `TeamDispatcher` therefore
preempts by the team's share. It waits 100 ms, not the 2 s of runs, because a small night waits that long in each of its rounds.

## Admission

The team with the least admitted memory goes first, and the limit on new runs applies to each team. When the memory is full, a run yields to another team only after it has searched
a round. We first considered the existing order of levels across teams too. A run would then yield to a larger one by its level, and that one back by its team's memory, and neither would search.

## Result

`OverloadSimulationTest`, with 16 workers on a virtual clock: a night of two rounds ends within 2 s beside another team's 5,000 nights with tasks of 10 s and earlier deadlines.
Teams of 50 and 950 open runs get round counts within 25% of each other.
