# Incumbents near the current placement, and what 200 workers add

**Problem.** The search for hosts ignored the current placement on nights of 4,000 to 20,000 VMs and on dense regions. Where the search for moves then missed the last host, the plan moved nine of ten VMs:
9,136 of 10,000 on `cloud-noise` with four host types, where two more hosts needed 3,895. And 400 workers ended a region with a third more moves than 8.

Unless a table says "through the command", figures are single runs of the real driver without the migration phase, in virtual time: work units as seconds, plus 0.4 s for each round. "Moves" are those of the incumbent, with its hosts
matched greedily to the current ones. The inputs have seeds 9101 to 9111, and were used for tuning.

## Each change by itself

| Change | Input | Before: hosts, moves | After |
|---|---|---|---|
| Round 0 keeps equal VMs on their own hosts ([the bug](bugs/region-exchanges-equal-vms.md)) | `dedicated-catalog`, 10,000, two types | 849; 6,950 | 849; 1,827 |
| | The same on one type | 1,212; 5,928 | 1,212; 2,149 |
| The bonus below a region | `cloud-noise`, 10,000 | 1,459; 8,564 | 1,459; 4,020 |
| | The same on four types | 1,246; 9,055 | 1,246; 4,056 |
| | Four steady nights of midnight, 10,000 | 7,835, 5,424, 5,123 and 4,432 moves | 2,283, 334, 438 and 927, on the same hosts |
| An overload search with a cost for moves | `vps-shared`, 30,000, 56 VMs on a host | 536; 29,296, after 34 s of work | 536; 8,375, after 5 s |
| | `enterprise-rules`, 30,000, 22 on a host | 1,349; 28,494 | 1,349; 10,334 |
| A dive that only adds moves is rejected | `cloud-noise`, 30,000, four types | 3,486; 14,977 | 3,486; 14,566 |
| | `analytics`, 30,000 | 6,343; 14,138 | The same |
| The best of four seeds, by moves and collectable waste | `cloud-noise`, 30,000, four types | 3,485; 15,841, after 11 s | 3,485; 14,835, after 8 s, for four times the work |
| Shards of 7,500 instead of 2,500 items from the first pass on | `analytics`, 30,000 | 6,347; 14,200 | 6,348; 12,775 |
| The price grows by 1.6 in each round instead of 1.15 | `cloud-noise`, 30,000, four types | 3,486; 14,566, after 12 s | 3,486; 15,155, after 8 s |

## Below a region

The fear was that the bonus delays the proof. At the price of a region, 250 moves for a host, it does: `database-replicas` took 18 s for a last host that the old search had after 2 s. With a first price of 1,000, six of seven nights
were proven no later than before, and the seventh after 20 s where the old search was still open at 18 s. The incumbents of easy nights then have a fifth to a half more moves, which the migration phase removes.

| Other remedies for the last host | Result |
|---|---|
| The overload search on the last 15% of the dive's budget | It gained hosts in round 1, and no round on four nights |
| Eight times the price in the shard of the most wasteful hosts | Nothing on five nights. The missing fraction is spread over the other shards |

The dives on the whole instance wait for ten stalled rounds, since one success of theirs discards all that the shards have kept. Hosts that all differ stay with the old search: with the bonus, 5,000 VMs ended at 729 hosts instead of 728.

## Dense regions

| 10,000 VMs: hosts, moves | Old search | LP with the bonus | Overload search from the current hosts | With a cost of 0.02 hosts of overload for a move |
|---|---|---|---|---|
| `vps-shared`, three types | 199; 9,679 | 201; 7,452 | 199; 2,616 | 199; 2,088 |
| `enterprise-rules` | 463; 9,405 | 463; 2,282 | 464; 4,972 | 463; 3,521 |
| `vps-resident`, two types | 620; 9,380 | 617; 1,909 | 617; 4,857 | 617; 2,703 |

The LP has the fewest moves at 16 to 22 VMs on a host, but did not converge in shards of 5,000 items: `enterprise-rules` with 30,000 VMs had 1,351 hosts and 16,515 moves. So the old limit of 14 stays. A cost of 0.1 stopped `vps-resident` 31 hosts higher.

The overload search spreads the free capacity over all hosts, and the fill that collected it moves every VM. `NearSearch.drainHost` collects it by inserting the VMs of the emptiest host one at a time.

**The wrong guess** was that the overload search finds the hosts of a fill on every dense pool. It did on the four that we tuned on. A fifth, `vps-resident` with 50,000 VMs on two types, ended at 1,772 hosts instead of 1,753. Its CPU demands are probably
noisy multiples of one unit, so that a host gains a unit only if nearly all its VMs are small ones.

| After the search with a cost for moves | That pool | Another `vps-resident`, round 2 | `dedicated-overhead`, 100,000, round 3 |
|---|---|---|---|
| Release 0.8.0, which has only the old search | 1,753 | 2,763 | 6,912 |
| A fill, taken for two hosts, or later for one ("Select and size the shards of a region by their moves") | 1,755 | 2,784 | 6,926 |
| The old search, taken for one host | | 2,775 | 6,922 |
| The same, and a shard counts as dense by its volume bound, so that round 1 has no LP (chosen) | 1,755 | 2,765 | 6,922 |

The first two rows of the last two columns are from the command. The ten hosts that `dedicated-overhead` still lacks are not explained: its shards keep their near placements, with 41,400 moves against over 90,000. The start from first fit is the likely difference.

## What limits many workers

A trace of `cloud-noise` showed that a shard of 3,750 items is at the optimum of its LP after two rounds. Its dives then return one more host, or 60 more moves, and only the shard of the most wasteful hosts gains. The last hosts need a higher
price or larger shards, and a large shard is one sequential LP and dive. Eight workers already run those: five shards of 20,000 items.

| Idea | Verdict |
|---|---|
| Overlapping shards, whose disjoint successes are combined | Not built. A gain is waste that has moved from many hosts to one, so it changes a connected part of the shard. Even if that is a fifth of its hosts, a shard of a second partition shares about 20 changed hosts with those of the first |
| Tasks that share the LP of a large shard | Not built. The dive has 65% of the budget, so the gain is at most 1.5, and the columns would pass through the driver |
| A first price of 50 that doubles | `analytics` had 6,354 hosts and 13,082 moves after five rounds, which larger first shards give in one |
| 55% of the work for each item, after the dive had become faster | Equal hosts after 14 s on three pools, with 1% to 17% more moves |

The driver takes about 0.5 s of CPU for a round of 100,000 VMs. A profile has no hot spot: the k-d tree and the groups take a quarter, the inputs and their encoding a quarter, and the waste bound's summaries a fifth.
The inputs could be written in parallel, but the module has no pool of threads. That was not built.

## Through the command

The questions for many machines: how much sooner do 200 workers reach the result of 8, with how many moves, and does staying near cost hosts? These are single runs with a deadline of 300 s, on seeds 9201 and 9202, which were not used for tuning.
"After" is 16290703, which also has the exchanges of the migration phase and a faster dive, but still the second row of the table above. Its plans passed `check_run.py`, except that the two runs with a host limit were not checked. It ran first on each node.

| 8 workers | 0.8.0: hosts, moves | After | On more hosts |
|---|---|---|---|
| `analytics`, 10,000 | 2,011; 5,068 | 2,011; 5,195 | 4,448 on two more |
| On four types | 1,712; 2,585 | 1,712; 2,879 | 2,298 on one more |
| `analytics`, 18,000 | 3,797; 15,742 | 3,796; 11,067 | 8,746 on ten more |
| `cloud-noise`, 10,000 | 1,492; 8,689 | 1,492; 5,260 | 5,133 on one more |
| On four types | 1,323; 7,872 | 1,323; 4,544 | 3,995 on two more |
| `series-noise`, 10,000, three types | 833; 1,904 | 833; 1,814 | 1,727 on two more |
| `vps-shared`, 100,000, three types | 2,035; 38,018 | 2,035; 22,103 | 21,138 on one more |
| `vps-resident`, 100,000 | 6,244; 17,384 | 6,229; 19,405 | 19,165 on one more |
| `vps-resident`, 50,000, two types | 2,759; 16,616 | **2,763**; 15,801 | |
| `enterprise-rules`, 50,000 | 2,241; 11,115 | **2,242**; 10,900 | 10,352 on one more |
| `dedicated-overhead`, 100,000, four types | 6,909; 95,904 | **6,922**; 29,827 | |
| `analytics`, 100,000 | 21,027; 49,287 | **21,030**; 47,555 | |
| `cloud-noise`, 100,000, four types | 12,407; 37,502 | **12,410**; 32,678 | 32,188 on 22 more |

In the last two, the rounds took 1.3 and 1.6 times as long as those of 0.8.0, and each round ended on about as few hosts or fewer. On one machine the two builds needed 33 and 31 CPU-seconds for such a round, so the cause is probably the nodes' load. The second ended before its
class bound was proven. One night of the tuning seed keeps its cliff: `analytics` with 10,000 VMs on four types found its last host only after the distant dives had started, and has 8,564 moves and status 5, against 6,119 on one more host.
A slower price below a region, from 700 to 4,000, had 4% fewer moves on one of six nights, and lost the last host on another.

| 200 workers, 100,000 VMs | Build | Hosts of 8 workers after | Those needed | At the end: hosts, moves | Worker-seconds |
|---|---|---|---|---|---|
| `analytics` | 0.8.0 | 80 s | About 175 s | 21,009; 66,360 | 8,300 |
| | After | 65 s | About 155 s | 21,011; 61,823, with status 5 | 14,400 |
| `cloud-noise`, four types | 0.8.0 | 59 s | About 185 s | 12,386; 46,225 | 8,300 |
| | After | 73 s | About 175 s | 12,386; 44,103 | 17,500 |

So 200 workers are 2.4 times sooner than 8, as they were 2.2 and 3.1 times before, and **the further seeds buy 5% to 7% of the moves for twice the work**. The first 12 s are the submission and round 0, and round 1 takes 12 s on cold workers. On `cloud-noise`, one round of
the class bound then took 33 s. The status 5 came from a migration phase that had only 19 s.

Stopped at the 21,030 hosts for which 8 workers need 47,555 moves, 200 had 59,181 on 21,029 hosts, 54 s after round 0. Without the faster price they had 56,283 on 21,026 hosts, after 80 s. **So many workers still move a fifth more at equal hosts.** Small shards pay
for hosts with moves that large ones do not need, and no later round takes those back. Shards that grow with the price would end that, but they are the rounds of 8 workers, and would probably give up the 20 hosts that 200 workers gain. That was not measured.
