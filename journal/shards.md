# Searching a large night on shards

## Problem

Input above 20,000 VMs was refused. The LP and one dive cost about 0.4 ms for each VM on one core, and every task repeated them for the whole
instance, so more workers gave more attempts but no earlier result. The conflicts of 100,000 types took a bit matrix of over 1 GB, and first fit looked
only at the newest 1,001 hosts.

Unless stated, the figures are single runs of the tasks in one process, on hosting nights of seed 1. Their times are work units for each slot, without
dispatch and without the class bound. The constants were tuned on these nights.

## What a shard is

Dividing the *items* needs a quota of each host type, and a shard with restrictions may then have no placement. Dividing the *hosts* of a feasible
placement cannot fail, keeps pins and restrictions without a rule, and lets the merge use any subset of the results. Its cost is that every shard
must end on a whole number of hosts.

A shard's problem is in its task's input, about 2 MB for a whole round at 100,000 VMs. Lists of item ids would be smaller, but each of 400 workers would
fetch and decode the whole problem first.

## The partition

`database-replicas` with 10,000 VMs, whose optimum is about 2,328, in shards of 500:

| Partition | 8 rounds at 0.4 ms per VM | 16 rounds at 0.2 ms |
|---|---|---|
| Equal mixes | 2,350 | |
| Only the most wasteful 30%, in equal mixes (16 rounds) | 2,343 | |
| Clusters by the item of the highest price | 2,340 | |
| Contiguous by waste | 2,334 | 2,336 |
| Two shards by waste, the rest in equal mixes | | 2,336 |
| Two shards by waste, the rest in clusters by the highest price | | 2,335 |
| Two shards by waste, the rest in clusters by an item drawn by price (chosen) | | 2,333 |
| For comparison: equal mixes of 2,500, 4 rounds | 2,336 | |

With equal mixes, each shard keeps 0.85 of a host that it cannot round away. The shards by waste collect those fractions. Clusters then gain what larger
shards would: on `analytics` they reach 2,078, against 2,081 by waste alone. Averaging an item's price over the rounds changed nothing (2,336 against
2,335), so the hints hold only the last one.

## The size

The guess was that large shards always win, which would make many workers useless. With clusters, that holds only below about 1,000 VMs.

| `database-replicas`, 100,000 VMs | After round 1 | Later | Core-seconds |
|---|---|---|---|
| 8 slots | 23,402 at 5 s | 23,293 at 25 s, 23,277 at 45 s | 352 |
| 32 slots | 23,404 at 1.3 s | 23,292 at 6.3 s, 23,279 at 12.5 s | 393 |
| 100 slots | 23,563 at 0.4 s | 23,295 at 4 s | 392 |

`analytics` with 100,000 VMs had 20,844, 20,900 and 21,130 hosts after four rounds with shards of 3,000, 1,000 and 300. So a shard has at least 1,000
items, and the placement gains little from more than 100 workers for each 100,000 VMs. The driver's 0.3 s for a round is then as long as the tasks.

Late gains do need large shards. On `analytics` with 20,000 VMs, shards of 2,500 reach 4,258 in 12 s, and one task with the whole instance 4,255 in 30 s,
for an LP of 4,254.3. So stalled rounds double the shards; that rule was not measured alone. The volume bound is 4,203, so nearly all of the gap is the bound's.

## The dive

The steps of the staged dive, 0.03, left the prices behind. On `cloud-noise` with 20,000 VMs and four host types, round 1 reached 2,457 hosts, and 2,412
with steps of 0.15. A first step of 0.6 in the LP alone gave 2,456. Giving the LP 15% or 50% of the budget instead of 35% was worse.

A dive loses next to nothing before its last 150 items. So a shard that needs one host more could pass those items on, if its LP has gained a fraction of
a host (commit 62c848f1, removed by the next). `analytics` then had 4,257 instead of 4,258 hosts with 8 slots, and 4,261 either way with 20: a late
shard's LP gains about 0.03, which is no more than the dive loses.

## Many items per host

| Night | Items per host | LP and dive | Local search |
|---|---|---|---|
| `series-noise`, 20,000 | 10 | 1,954 | 1,955 |
| `vps-resident`, 30,000 | 16 | 1,869 | 1,837 |
| 14,000 VMs with 48 samples | 29 | 493 | 487, the bound |

Local search stops at its shard's volume bound with the free room spread over all hosts, and the next rounds then had nothing to do. A sequential fill
now collects that room. It must aim one host below the bound: aimed at the bound, `vps-shared` with 30,000 VMs stayed at 723 hosts instead of 722.

## From which size

At 10,000 VMs, shards come within a host of their last result in 2 to 4 s of work. But after eight rounds the class bound was still 1 to 3 hosts short on five of six
nights, some of which the LP of the whole instance proves. So up to 20,000 items, shards only precede that LP and start it with their prices.

The 27 hosting nights of seed 42, with 8 workers, a deadline of 30 s and five runs at once on 32 hardware threads, which made work units take 2.3 times as long:

| Search | Proven | Fewer hosts than the other | Worker-seconds |
|---|---|---|---|
| Whole instance only | 11 | 0 nights | 1,657 |
| Shards first | 14 | 9 nights, by up to 9 hosts | 2,729 |

Nights that round 1 had proven take up to 10 s longer. The shards then still ran until a round gained less than two hosts, and now stop earlier where the bound is far away.
Dense nights lost the most: `vps-shared` took 4 s instead of 1 s, and `enterprise-rules` 13 s instead of 3 s. So from 14 items per host on, the opening round comes
first again, and shards join after it. The table precedes both changes.
The limit of 4,000 items is four shards, and was not measured.

## Fresh nights through the command

`solve --workers 32 --deadline 50s` on 32 hardware threads, with seed 7 of `bench/generate --suite region` or `samples` and without the column of the current
hosts. These are single runs with the class bound. Each passed its proof check, and the search had only 15 to 32 s, of which the cold round 1 took 9 to 15 s.

| Night | Hosts | Bound | Gap | Peak resident memory of the largest process |
|---|---|---|---|---|
| `dedicated-catalog`, 100,000 | 12,049 | 12,049 | 0 | 2.3 GB |
| `cloud-noise`, 100,000 | 14,919 | 14,864 | 0.37% | 2.2 GB |
| `analytics`, 100,000 | 21,141 | 20,894 | 1.2% | 2.6 GB |
| `cloud-noise`, 100,000 on four host types | 11,674 | 11,614 | 0.52% | 2.3 GB |
| 70,000 with 48 samples on two host types | 2,460 | 2,448 | 0.49% | 5.3 GB |

## Not built

- One LP for the whole region, divided by columns. An item is in about four columns, so the parts overlap, and their solutions grow fourfold in each round.
- Waste or linked hosts by the LP of the class bound, whose columns fit only the rounded demands.
- Thresholds of the whole region as the costs of a shard's host types. With costs, a shard now trades host types only within its quota.

## The largest shard

With two workers, the class bound takes one slot, and the other got all 65,000 items of a night as one shard. That is 0.15 ms for each item in the longest round, and no round
after the first gained a host. The night has three resources and identical hosts, and its gap is 296 after round 0.

| Shards | Items in each | Gap after round 1 | After round 5 |
|---|---|---|---|
| 1 | 65,000 | 200 | 200 |
| 2 | 32,500 | 231 | 118 |
| 3 | 21,700 | 248 | 2 |
| 5 | 13,000 | 238 | 6 |
| 8 | 8,100 | 260 | 79 |

So a shard has at most 20,000 items, which leaves the nights below a region as they were. Each row is one run on one input.

## Many distinct lists of allowed hosts

Such lists left a gap of 5% and more. The inputs here have the 49,741 VMs of half the hosts of `database-replicas`, whose total demand needs 11,418 hosts. In the first, 10% of the VMs have their own list of 21 hosts, which gives 14,494
host types. In the second, 30% share 1,000 lists of 40 hosts, which gives 11,952. A shard then had about as many types as hosts, and a listed VM had one or two other hosts in it. Each row is one run, in work units.

| Design | Slots | Own lists | Shared lists |
|---|---|---|---|
| Every host type in the shard's LP | 16 | 11,945 after 4 s | 11,888 after 14 s, still falling |
| Restricted items stay on their hosts | 8 | 11,724 after 11 s, stalled | 12,008 after 11 s, stalled |
| The same, and round 0 spreads them (chosen) | 6 | 11,620 after 7 s | 11,620 after 13 s |

Pins alone were worse than before on the shared lists. First fit places the restricted items first, and so packs them with each other, in combinations that no later round could undo. One pinned item on a host hardly constrains it.
Spreading makes round 0 about 75 hosts worse. The last two rows pinned in every task; 15% of the tasks do not, so that a restricted item can still move, and that share was not tuned.

One opening task of the class bound took 19 s for its 3 s of work on the first input, and proved nothing. Both bounds now treat many types of one size as identical hosts. The waste bound proves 11,587 on the second input with 4 slots in 12 s.

## Fewer, larger shards for many workers

On 400 workers, a round of 100 shards with 0.4 s of work took 1.8 s: about 1 s for the driver and the dispatch, and then the slowest of 400 tasks. The table takes that as 1 s plus 2.8 times the work. It has single runs on the first 50,000 VMs of
`analytics`, with one slot for each shard and without the bounds.

| Items in a shard | Work in a round | Hosts after about 7 s | 13 s | 20 s | 27 s |
|---|---|---|---|---|---|
| 1,000 | 0.4 s | 10,512 | 10,482 | 10,475 | 10,472 |
| 1,000 | 1.4 s | 10,556 | 10,503 | | |
| 2,500 (chosen) | 1 s | 10,493 | 10,481 | 10,471 | 10,467 |
| 5,000 | 2 s | 10,538 | 10,477 | 10,471 | 10,468 |

The second row is what the least budget of the waste bound would have caused: more work does not make up for a small shard. The driver's time grows with the instance, so the rule is a limit of 40 shards. Further slots only try other seeds, and
the placement cannot use more than about 60 workers for speed.

With 8 workers, the bounds took three slots, and the other five got shards of 20,000 items with the work of 12,500. Four of those rounds gained nothing at all, while each round of twice the length gained 10 to 160 hosts. A region's rounds are now sized for 70% of its slots, and a shard above 5,000 items gets 0.5 ms for each. With 8 slots, `analytics` then has 20,989 hosts after 30 s of work, against 20,992 after 33 s without the second rule.
With 6 workers and both bounds, only two slots had shards in round 1, and a short run ended 1,000 hosts higher than one pass would have. So with few workers, the bounds wait for that pass.

## What 400 workers cannot do, and what a global LP can

400 workers needed 140 s for the result of 8, and gained about two hosts in each late round. The figures here are single runs on the first VMs of seed 1, without current hosts, with 1.2 s of work for each shard of 2,500 items.

**Further seeds gain nothing.** We had assumed that the best of ten dives is a host better, and that a better choice among equal results would make it so.

| Tasks for each shard | `analytics`, 25,000, after rounds 3 to 6 | `cloud-noise`, 20,000, rounds 3 to 5 |
|---|---|---|
| 1 | 5,204; 5,201; 5,200; 5,198 | 2,936; 2,935; 2,933 |
| 4, of which the lowest LP estimate wins a tie | 5,204; 5,201; 5,200; 5,199 | 2,936; 2,935; 2,933 |
| 4, of which the most concentrated waste wins | 5,204; 5,201; 5,200; 5,198 | |

On 400 workers they were nine tenths of the work, and the slowest of them took 1.4 to 2.2 times as long as the median. So a round now has at most 40 shard tasks, unless it has more shards. In early rounds the last task was
usually one of the bounds', whose first task on a worker decodes the whole problem for about 2.5 s.

**The loss sits on a fifth of the hosts.** Under the prices of the LP of all 50,000 VMs of `analytics`, the placement after round 5 wastes 20 hosts, and 16 of them on the hosts of [outliers](waste-bound.md). Their best partners are
in other shards. The waste bound's LP knows those partners, and we tried two ways to use it after round 2.

| Design | `analytics`, LP 10,449 | `database-replicas`, LP 11,616 |
|---|---|---|
| Clusters by similarity alone | 10,480; 10,474; 10,470 | 11,641; 11,636; 11,632 |
| One dive of 2 s in that LP fixes all hosts of outliers, and the shards place the rest anew | 10,584; 10,517; 10,482 | 11,655; 11,633; 11,626 |
| The same, with 2% of each limit on a price from the other dimensions | 10,468; 10,458 | |
| The hosts of a column form a group of up to a quarter of a shard | 10,466; 10,457; 10,455 | |
| Groups of up to 0.9 shards (chosen, at 0.8) | 10,461; 10,457; 10,454 | |

The dive itself lost 0.1 hosts. Its first form left a rest that was tighter in two other dimensions than in the binding one, since nothing rewarded filling those. It stayed an experiment outside the tree: it needs a round of its own, a
placement that is worse than the incumbent for a while, and it moves VMs without regard to their current hosts. The groups change only the partition. About half of the columns find no room in a group, and get it in a later round.

With the real driver, 24 slots and 40,000 VMs, where the LP averages several tasks and starts cold:

| Night | Partition | Round 2 | 3 | 4 | 6 |
|---|---|---|---|---|---|
| `analytics` | By similarity | 8,396 | 8,388 | 8,384 | 8,380 |
| | With groups | 8,381 | 8,373 | 8,370 | 8,368 |
| `database-replicas` | By similarity | 9,310 | | 9,298 | 9,296 |
| | With groups | 9,300 | 9,291 | 9,287 | 9,287 |

So round 2 now has the result of round 5 or 6 on `analytics`. That helps 8 workers as much as 400. What limits width is the length of one LP and one dive of 2,500 items, about 1 s of work, which no round can divide.

## Many samples

70,000 VMs with 48 samples on 6,000 hosts had 13.9 VMs on each host after first fit, just too few for the local search. Their first round gained 3 hosts of 666. The share of its hosts that one shard saves, for 0.4 to 0.5 ms of work for each item:

| Items per host | Items | LP and dive | Local search |
|---|---|---|---|
| 16 | 2,500 | 12.8% | 15.1% |
| 16 | 10,000 | 0.1% | 13.4% |
| 8 | 2,500 | 8.6% | 10.0% |
| 8 | 5,000 | 7.5% | 10.0% |
| 4 | 2,500 | 2.8% | 6.8% |
| 4 | 5,000 | 2.3% | 6.9% |

From 24 dimensions on, shards therefore run the local search. Nothing between 5 and 49 dimensions was measured.

## Shorter rounds after the shards

At 10,000 VMs, the median night has 1 to 1.5 s of shards and two rounds of 2 s, in the second of which a count prover succeeds early and waits for the other tasks. Rounds of 1.2 s shortened the critical path of 7 of 12 proven nights of seed 3301, by 5% to 32%, and
lengthened four by 2% to 14%. The twelfth, `vps-resident`, stayed open at 90 s of work, and two open nights ended with larger gaps. They are not kept. Through the command, with three runs at once on 32 cores, a work unit of the whole LP took 2.2 to 3.5 ns, the first round
2 to 3 s for 0.5 s of work, and the median of the 27 nights was 17.9 s.
