# The slowest nights of a midnight

## Problem

A midnight of 2,000 nights on 492 workers (seed 8401) had a p99 of 65 s, against a target of 30 s. Its 40 slowest nights were all 20 of `analytics` at 1,000 VMs, eight of 10,000 VMs, five of 3,000 and seven others.
The workers are saturated until about second 26 to 35, and a slow night's second round starts only then. So its time is that wait plus its chain of rounds.

We replayed nights with the real driver for 492 slots, and took each round's longest task as the *critical path*. Figures are seconds of work units from single runs, unless stated. A unit takes 1.3 to 2.5 ns on the cluster.
Seed 8401 and `bench/generate --suite hosting --seed 21 22` were used for tuning. Seed 8402 was the check of the first changes, and then prompted smaller ones.

| Nights | Critical path | What held their rounds |
|---|---|---|
| `analytics`, 1,000 VMs | 15 to 23 s | 6 to 10 s for the bound. Then up to 16 s of annealing on a plan of 800 moves, which gained a few percent |
| 10,000 VMs | 12 to 15 s | A repack of 9 to 13 s, beside shards of 2.5 s and a proof of 4.6 s |
| 3,000 and 10,000 VMs, one host above their LP | 15 s and more | Staged dives of five to nine rounds, of 6 s or 12 s each |

**The wrong guess** was that these tasks must be divided among slots. Most of their work was of no use, and a dive of a seventh of the length is as good.

## The dive

A log of each step of a repack of 10,000 VMs showed three faults. One iteration of the LP took longer than a step's share, so the budget ended with 4,400 VMs left. Most of an iteration went into walks of four moves. And the first
hosts were fixed from a solution that covered 97% of the VMs, because the LP had ended on tiny steps after twelve iterations.

Twenty repacks of ten steady nights of 3,000 and 10,000 VMs:

| Work for each VM | Dive | Reach the host count | Hosts above it | Moved VMs |
|---|---|---|---|---|
| 0.18 ms | All three changes (kept) | 15 | 6 | 10,556 |
| | Without larger steps on a short budget | 10 | 19 | 13,778 |
| | Without a first solve of the master | 14 | 8 | 14,223 |
| | LP steps three times as long | 14 | 8 | 10,757 |
| 0.27 ms | All three changes | 19 | 1 | 10,056 |
| | With walks of four moves above 500 types too | 16 | 4 | 10,832 |

Before, 2 of 24 repacks reached the count with 0.2 ms. Without a bonus, 18 nights with 0.4 ms for each VM, as a shard has, needed 16,610 hosts before, 16,606 with the steps and the first solve, and 16,598 with short walks.
Short walks and twice the iterations took the backtracking dive on those nights from 16,598 hosts in 27 s to 16,593 in 20 s. With 0.8 to 1.5 ms for each VM the length of the walks made no difference, so no rule depends on the budget.

## The staged dive

Every stage had the budget of the first, whatever was left, and set the length of its round. Now each step gets the same work for each type, a round is a third as long, and the task that reaches the last 500 types finishes.

| One task in each round, from the same LP | Before | Now | Backtracking dive with one old round |
|---|---|---|---|
| Six nights of 3,000 VMs: path; hosts | 29 to 41 s; 3,623 | 4 to 7 s; 3,622 | Up to 6 s; 3,623 |
| Three of 10,000 | 96 to 108 s; 5,995 | 10 to 12 s; 5,996 | Up to 12 s; 5,997 |

The lost host is on `database-replicas`, whose first stage loses 0.09 or 0.25 hosts by chance. Three of four other settings lost 0.09, and a round takes the best of its tasks. On `storage-clusters` at 3,000 VMs
with a slack of 0.055 hosts, the whole search took 17 s both before and after.

## The other changes

| Change, by itself | Gain | Cost |
|---|---|---|
| The opening dives once only the placement is missing | Four of five steady nights of 3,000 VMs that had needed a round of dives save it, and 0.1 to 1.2 s. At 1,000 VMs it also saves the second opening of the moves: 4.6 to 3.1 s. These figures are from its first form, below | Up to 40% more work in such an opening |
| A repack of 10,000 VMs has one dive of 0.36 ms for each VM, and an auction of 0.15 ms | Its round takes 5 to 6 s instead of 9 to 13 s | The two such nights of seed 8402 moved more: 303 VMs against 250, and 467 against 454 |
| A poor plan of up to 2,500 items gets repacks in round 2, and the search ends if they win or nothing gains | See the result | A proof no longer gets a round for such a plan, unless it can close half of the gap. The bound of `analytics` then stays near 130, not 250 |
| A root tree's later rounds get slots for eight times its work so far | 40 to 105 tasks instead of 775 to 2,890 of a millisecond, whose round had taken 7 to 10 s on the saturated cluster | A tree that is underestimated a hundredfold may take a round more |
| An overdue repair of early prices is dropped | A repair that was estimated at 0.1 s had held a night on one slot, without any search for placements. 3.9 s instead of open after 17 s, and 5.6 s instead of open after 8 s | |
| The first count prover after the shards spends 60% on one LP | Four of seven nights of 10,000 VMs have their last certificate in that round, instead of one. Each saves a round of 2 s | |
| Idle workers warm up on two nights without size classes | A worker's first pricing prover takes 1.2 to 1.3 CPU seconds instead of 2.8, in two runs on one core. Those tasks had been the largest part of the slowest nights' real paths | 3 s of the warm-up's work |

## What failed

| Attempt | Result |
|---|---|
| An opening budget of 0.7 s with a dive in every task | On `analytics` the LP has not settled by then. One of eight nights had its final host count, and the first plans had up to 830 moves instead of 330 |
| Repacks beside the opening of the moves | The same moves as in round 2, for work on every night that has such a round |
| Repacks for every poor plan | Below 1.7 times the estimate they won nothing, for 5 to 8 worker-seconds a night |
| No second try in a repack of 3,000 VMs | One night needed a second pass of 6 s. The first lasts 3 s anyway, so the try is back |
| The LP after the shards counts as usable after half the iterations | One of seven nights saved a round. The estimate is still 0.5 to 1.4 hosts too low then, so dives and shards hold the next round instead |
| That LP from a cold start, or with shorter steps | Three and five of seven had their last certificate, against four. We took that for noise |
| Ending a round at its first optimal result | Not built. Which task that is would depend on the machines, unless workers report their progress |

## Result

| Nights | Critical paths | Work | Moves | Their bound | Proven |
|---|---|---|---|---|---|
| Seed 8401: eight of `analytics` and the two slowest of `cloud-noise`, at 1,000 VMs | 157 to 121 s | 732 to 671 s | 7,153 to 6,697 | 1,805 to 1,735 | All |
| Seed 8402, before any change that it prompted: one night of each large fleet, and 162 small ones | 630 to 600 s | 3,765 to 3,636 s | 18,063 to 18,146 | 9,990 to 10,098 | 190 to 189 |
| Its 162 small nights, with all changes | 362 to 346 s | 1,154 to 1,142 s | 8,427 to 8,505 | 6,189 to 6,087 | 162 to 161 |

The old runs of the first row were stopped after the round that passed 14 s, and three of them would have gone on for 2 to 8 s. Those of seed 8402 were stopped after 25 s, which hides the gain of the staged dive. The night that is no longer
proven by then has a slack of 0.02 hosts. It had been proven after 26 s, and has 67 of the added moves, since its old run had no plan yet. The geometric mean of the small nights' paths is 0.79 s, against 0.80.

So the gain on the seed that was not tuned on is 5%, and it is all in its slow nights. Its `analytics` is proven in 3 s, and its repacks only tie with the annealing.
On 492 workers, seed 8401 had a p99 of 51 s with the first changes here and those of the leader and the moves, against 65 s. [time-breakdown.md](time-breakdown.md) has the last measurement. **The target is missed.**

## What stands in the way of 30 s

- **The wait.** The first rounds of all nights fill the workers until second 26 to 35. A night that needs any further round cannot end much before 30 s.
- **Nights of 10,000 VMs** still have 8 to 10 s of path, which takes 13 to 22 s. The repack and the proof of the moves are 5 s each, and a round of the whole LP is 2 s.
- **The bound of `analytics`** waits for its LP, which falls by 0.01 to 0.15 hosts in a round of 2 s, and more tasks do not speed it up. The moves could start meanwhile, but a run has one phase at a time.
- **Next to an integer,** a node of strong branching takes 2 to 15 s whatever the round's budget, and the dives beside it wait. Most such nights stay open, and they are about seven of the twenty.
