# The last hosts without moving every VM: a bonus for staying

**Problem.** The search for hosts ignored the current placement, and the auctions of [move-shards.md](move-shards.md) ended 0.05% to 0.5% above its host count. The delivered plan was then the incumbent, which moved 74% to 90% of
100,000 VMs. Two steady nights of `database-replicas` with 10,000 VMs had 8,098 and 8,867 moves, where two more hosts needed 1,659.

All figures are single runs. "Work" is in work units, as seconds. Unless a table says "through the command", it counts the moved VMs without those that wait on a third host, and its nights were used for tuning.

## Why the auctions miss

An auction holds whole patterns, and its errors grow with its prices. Each of its shards also rounds to whole hosts and spreads that slack over all of them. The pattern LP has fractional solutions, and its dive leaves the slack on the
last host. So the design gives that LP the objective *hosts + moves / price*, instead of making the auction tighter.

A column claims the current host on which most of its VMs run, and a row for each such host allows one claim. Without the rows, a host of seven VMs would be split into four and three, with a bonus for both. The walk of the pricer accepts losses of 0.05
hosts, and a move is worth 0.001. It would therefore forget every staying VM within three steps, so it keeps their number within one of its start.

| One LP and dive with 1 ms for each VM: hosts, moves | No bonus | Price 100 | 300 | 1,000 | 3,000 |
|---|---|---|---|---|---|
| Steady `analytics`, 3,000 VMs | 662; 2,255 | 665; 892 | 662; 1,269 | 662; 1,556 | 662; 1,774 |
| Steady `cloud-noise`, 3,000 | 434; 2,464 | 436; 425 | 435; 627 | 434; 801 | 434; 1,129 |
| Steady `database-replicas`, 3,000 | 705; 1,883 | 705; 377 | 705; 395 | 705; 425 | 705; 416 |
| The same, 10,000 | 2,391; 6,160 | | 2,391; 1,160 | 2,390; 1,209 | 2,390; 1,216 |

**The wrong guess** was that tight patterns need all their VMs free, so that the last hosts cost most VMs by nature. The pricer is limited by its work, not by the patterns that exist, and the bonus costs it no host.

| Change, on five nights of 3,000 VMs at a price of 300 | Effect by itself | Kept |
|---|---|---|
| The bonus down to the last 30 items of the dive, instead of 150 | 10 to 83 fewer moves, on equal hosts | Yes |
| 0.4 or 3 ms for each VM | Moves within the noise of the seeds. More work only helps to reach a count | 0.5 ms |
| A price that starts 4 or 15 times lower and rises within the LP | Nothing, and up to 170 more moves | No |
| The shares of the walk's moves, its tolerance, and the step sizes of the rows, the LP and the dive, each both ways | Within the noise | No change |
| An auction from the result | Nothing with four VMs on a host in five of six runs. With seven to ten, up to half the moves | From five on |

## Two places for the bonus

**After the search for hosts**, one task repacks the whole fleet. That cannot cost a host. But it takes 25 s at 25,000 VMs, and ended at 3,723 hosts on `cloud-noise` where ten seconds of shards had 3,721. A second search does not catch up with a long first one.

**In the search for hosts**, the incumbent is near the current placement by construction. The fear was a ratchet: a VM whose origin is in another shard never returns, so each round could only add moves. It does not happen, since
a shard has enough VMs that move anyway.

| 25,000 VMs, 8 slots, no bounds: hosts, moves | No bonus | Price 300 | 1,000 | From 200, a fifth more in each round |
|---|---|---|---|---|
| `analytics` after 2 s | 5,391; 19,748 | 5,398; 12,977 | 5,394; 14,651 | 5,400; 12,482 |
| After 16 s | 5,371; 19,767 | 5,374; 13,061 | 5,372; 14,805 | 5,373; 13,506 |
| `database-replicas` after 16 s | 5,867; 19,343 | 5,866; 9,241 | 5,866; 9,307 | 5,866; 9,157 |
| `cloud-noise` after 11 s | 3,721; 21,387 | 3,725; 9,017 | 3,722; 11,729 | |

So regions have the bonus in their search for hosts, with a price that rises from 250 to 2,000. Smaller fleets keep their search, whose prices start a proof, and repack afterwards. The limit of 2,000 is a trade: on `analytics` and `cloud-noise` a price
of 1,000 cost one host, and saved 5,000 and 9,700 moves.

## Closing the last host on a subset

The first guess for the whole problem was to hand only the most wasteful hosts to the packer. That works where waste is concentrated, and not otherwise.

| Start | Subsets | Result |
|---|---|---|
| A dive that ends one host too high, on three nights | Up to half the VMs, at rising prices, with or without keeping equal results | None of nine runs gained the host. A dive that ends within about 0.1 hosts of the count does, with 150 or 300 items |
| The same | All VMs again, from their prices and at twice the price | All three, from a first price of 300 |
| An auction's plan on `dedicated-catalog` with 25,000 VMs: 3,008 hosts, 4,057 moves | 400 to 2,500 items, each keeping what the last gained | 3,007 hosts with 4,344 moves after 5 s, where the incumbent has 14,675 |

Two `analytics` nights of 3,000 VMs have an LP within 0.05 hosts of their optimum at a price of 1,000. Their dives lose less than 0.1 hosts, but they need prices of several thousand, and then move 1,900 VMs. Later passes therefore start at up to 25,000.

## Many VMs on a host

Here the pattern LP packs worse than local search. But the passes had never tried the whole fleet, and the old methods do well on it. These are two instances of ROADEF 2012, whose hosts all differ.

| Method | `b_04`: 20,000 VMs on 390 hosts | `b_08`: 50,000 on 82 |
|---|---|---|
| The incumbent | 20,206 | 46,589 |
| Auctions on shards | 5,197 on 391 hosts | 9,166 on 84 |
| Annealing the whole fleet, on the incumbent's host types | 4,145 after 6 s | 8,824 after 10 s |
| The overload search from the current placement | 6,377 after 3.3 s | 9,271 after 0.1 s |
| The same from the auctions' plan | 6,095 after 1.1 s | |
| The same, with its own choice of host types | Failed | |

Later passes therefore start the overload search from the best plan. **One dense region still has the cliff**: 70,000 VMs with 48 samples move 66,945 on 4,378 hosts, and 17,438 on one more. With 8 s each, the overload search failed from both
starts, and so did shards of the most wasteful hosts, with the bonus and with plain local search. A task that saves no whole host leaves nothing to the next round, since the state keeps only the plan with the fewest moves for each count. The next design
keeps those shards' priced placement in the state, and divides them among the slots.

## Ordering a region

First fit on 100,000 VMs of `analytics`, with few spare hosts, needs 1,600 temporary hosts, and a run without a round of moves had to order that whatever its timeout. On a busy machine it took 20 CPU-seconds. Sampling the temporary hosts, and skipping
the second attempt where no host has headroom, left 13. Lists instead of a multimap, with a cursor in the matching, gained 1.5 of those 7. No order can be skipped, so a region that stays near its current hosts now has them as its round 0, and first fit is never its incumbent.

## Through the command

These are rows of `migrations.csv`, from one run each on a quiet machine with 32 hardware threads and four runs at once. "Before" is 5d8e02f7, and "after" is 3ad9813f, which also has other changes to the shards and the bounds. No input was used for tuning.

| Night | Workers, deadline | Before: hosts, moves | After | Bound on moves |
|---|---|---|---|---|
| `analytics`, 100,000 VMs | 8, 130 s | 20,806; 97,356, with 714 temporary hosts | 20,793; 40,531, with none | 12,079 |
| `cloud-noise`, 100,000 | 8, 130 s | 14,960; 88,106 | 14,918; 34,044 | 20,454 |
| `dedicated-catalog`, 100,000 | 8, 130 s | 11,997; 63,345 | **11,998; 67,685** | 12,058 |
| `cloud-noise`, 3,000, with spread groups and a tolerated failure | 6, 55 s | 403; 3,231, not executable | 404; 982, executable | 440 |
| `database-replicas`, 4,000, with rules and the least cost | 6, 55 s | | **3,790 moves** | 823 |
| 10,000 with 48 samples | 6, 55 s | | 442; 2,004 | 1,672 |

So the catalogue keeps its cliff at 100,000 VMs, where two short rounds of moves did not save the last hosts. A search for the least cost keeps it too. The likely cause is that it ends within a fraction of a host of its LP, and a repack must meet that cost exactly.

At an earlier commit, with 8 workers and five runs at once, eight fresh regions of 25,000 measured VMs moved 20% to 34% of them, in one round of moves. The same build gave these on the nights that were used for tuning:

| Night | On 500 machines, before: hosts, moves | After, with its rounds and worker-seconds for moves |
|---|---|---|
| `database-replicas`, 10,000, first night | 2,390; 8,867 | 2,391; 1,141; one round, 45 s |
| Its second night | 2,389; 8,098 | 2,389; 1,229; one round, 65 s |
| `dedicated-resident`, 10,000 | 1,488; 529 | 1,488; 407; one round, 78 s |
| `series-large`, 10,000 | 1,389; 268 | 1,389; **301**; one round, 78 s |
| `analytics`, 3,000 | 658; 2,950 | 658; 1,944; two rounds, 137 s |
| `services-equal`, 3,000 | 255; 1,172 | 255; **1,215**; four rounds, 329 s |

## Not built

- A walk from the incumbent at a constant host count. An incumbent has no slack, and the VMs of one current host are in different shards.
- The bonus in the search for hosts on a catalogue, which would turn its few item types into one for each VM.
- The bonus in pinned shards, and weights for affinity groups, which count as one VM.
- A penalty for cycles of moves. On tight nights, a tenth of the rows are VMs that wait on a third host.

## The release's figures

The 15 steady nights with the largest gaps in moves ran together on 32 workers with a deadline of 120 s, in three alternating runs. Release 0.7.0 needed 6,060 hosts and 9,399 to 9,491 moves, against a
bound of 2,492, and left one plan not executable. a90e3d39 needed 6,058 hosts and 6,851 moves in each run, against a bound of 3,483, with 38% fewer worker-seconds.

On fresh seeds, the cliff remains in three kinds of input. A catalogue of 100,000 VMs had 65,417 moves, against 19,577 on one more host. Two of four mixed nights of 10,000 VMs had 8,599 and 9,677 moves.
10,000 VMs with 48 samples had 3,359 moves on 443 hosts, against a bound of 1,713.
