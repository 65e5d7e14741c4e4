# The moves of large pools: exchanges that stay feasible

**Problem.** A large pool's plan came from one of two sides. Auctions from the current placement move few VMs, but often end a few hosts above the incumbent. The incumbent has the right count, but
its plan moved up to 90% of the VMs, and annealing it gained about a percent a round. A deadline then gave exit status 5.

Release 0.8.0 on the 12 shapes of `bench/generate --suite region` (seed 9101, 8 workers, 300 s) showed where. Five of 34 runs had at least 1.5 times the moves of their next row:

| Pool | Moves | Next row | Time for the moves |
|---|---|---|---|
| `cloud-noise-t1`, 10,000 VMs | 7,534 | 4,549 on one more host | 146 s |
| `cloud-noise-t4`, 10,000 | 9,136 | 3,895 on two more | 47 s, unfinished |
| `analytics-t4`, 10,000 | 9,255 | 4,861 on two more | 66 s, unfinished |
| `series-noise-t3`, 30,000 | 13,167 | 7,911 on one more | 36 s, unfinished |
| `cloud-noise-t4`, 30,000 | 18,559 | 12,286 on nine more | 7 s |

The experiments below start from the incumbents of those runs, and are single runs. Times are work units, or CPU seconds on a machine with two to four times as many busy threads as cores.

## Why annealing had failed

The wrong guess, since [stay-bonus.md](stay-bonus.md), was that an incumbent has no slack and so allows no walk. A count says otherwise. With 4,000 hosts and three moved VMs on each, there are 30,000 subsets of VMs that move anyway.
If two resources are tight, each has about a hundred others for which it can be exchanged without an overload, and such an exchange costs no move. About one in a hundred then lets a VM return.

The old annealer could not use that. It works on blocks of 1,300 VMs, which hold few partners and few origins, and it spends its steps on the weights of overloads. The new one keeps all subsets of the instance in buckets by
their tightest demand, tests a fit with two subtractions, and accepts no overload. So it cannot fail, and it may stop at any time.

| Incumbent | Its moves | First prototype, 10 s on one core | 0.8.0, whole phase on 8 workers |
|---|---|---|---|
| `cloud-noise-t1`, 10,000 | 8,554 | 4,865 | 7,534 |
| `series-noise-t3`, 30,000 | 13,158 | 8,331 | 13,167 |
| `dedicated-catalog-t1`, 30,000 | 18,426 | 8,595 | 8,046 |
| `analytics-t1`, 30,000 | 14,122 | 14,096 | 14,122 |
| `analytics-t4`, 10,000 | 8,565 | 8,429 | 9,255 rows |

At 100,000 VMs, one task of about 12 CPU seconds took `cloud-noise-t4` from 55,873 to 41,186, where 0.8.0 delivered 54,589, and `dedicated-catalog-t2` from 72,199 to 21,418, against 20,341.

**`analytics` is frozen.** Its median host has 0.01% free in one resource and about 3% in the four others, which leaves a subset about 0.1 partners. Only the pattern LP, which combines VMs of any two hosts, finds new loads there.

## Each change by itself

On five incumbents of 10,000 VMs, with 6 s or equal counts of steps. The noise is about 2%.

| Change | Effect on the moves | Kept |
|---|---|---|
| 30% of the steps exchange whole loads, instead of 5% | Up to 5% fewer. 70% is no better, and 10% worse on `in-memory` | Yes |
| A falling bonus of 0.5 to 1 for each VM that could return to the host that such a step turns on | 2% fewer on `series-noise` and `dedicated-catalog`, and nothing on the others | Yes |
| Reading only the subsets that are at least as large | None, with half the reads | Yes |
| A step over three hosts that looks ahead to a return | None. Plain steps find the same returns | No |
| First temperatures of 0.2 to 0.6 | None. 1.2 is up to 13% worse | 0.3 |
| 3, 5 or 6 mobile items on a host, instead of 4 | Within the noise, except that 3 is 5% worse on `in-memory` | 4 |
| Costs that grow or fall with an item's size | 3% fewer on `in-memory`, 2% more on `cloud-noise` | No |
| Leaving outdated entries in their buckets instead of removing them | None. The time has no hot spot | Either would do |
| 40 s instead of 6 s | 4% to 14% fewer | See below |

## Dividing it

The guess was that shards would work as they do for the auctions. But a VM returns only if its origin is in its part, and the moves of a distant incumbent form a graph without good cuts.

| 30,000 VMs, work of each task | `cloud-noise-t4` | `series-noise-t3` | `dedicated-catalog-t1` |
|---|---|---|---|
| Three parts, 6 s | 15,749 | 10,309 | 12,774 |
| Whole, 3 s | 14,503 | 8,334 | 8,633 |
| Whole, 6 s | 14,233 | 8,265 | 8,499 |
| Whole for 3 s, then 3 parts for 6 s | 14,092 | 8,169 | 8,434 |
| The same with 12 parts, estimated from four | 14,089 | 8,172 | 8,429 |
| The same with 24 parts | 14,149 | 8,196 | 8,423 |

So one task gains nine tenths of what there is, and all further slots together a few percent. Parts below 2,500 items lose again. A later round runs the whole and up to three partitions and takes the best, because the winner changes:
at 10,000 VMs the whole saved 99 moves and four parts 79, and at 30,000 the whole saved 267 and twelve parts 410. Each task derives its part itself, so the driver plans such a round in 0.1 s instead of 0.8 to 1.6 s.

A step on 100,000 items takes about five times as long as one on 2,500, because it misses the cache. The work units follow the root of the items, so that the tasks of a round end together.

## Emptying the last hosts of the near plan failed

The other design started from the auction's plan, marked its emptiest hosts, and paid 300 to 3,000 moves for each host's worth of load that left them. The idea was that the free exchanges would carry the slack of all hosts there.

| Auction's plan | Load of the marked hosts, before | After 5 to 10 s |
|---|---|---|
| `dedicated-catalog-t1`, 30,000, three hosts too many | 1.31 | 0.89 |
| `series-noise-t3`, 30,000, two | 1.10 | 0.97 |
| `cloud-noise-t4`, 30,000, eight | 3.37 | 3.48 |
| `in-memory-t2`, 10,000, four | 1.37 | 1.36 |
| `analytics-t4`, 10,000, four | 2.76 | 2.75 |

None of 18 runs reached the count, so giving each slot such an attempt was not built. The likely cause is that the missing room is not loose slack: it lies on hosts whose large VMs have the wrong partners, and no exchange is
rewarded for changing those. The same runs did lower the auctions' own moves by 1% to 8%, which is why exchanges also follow a complete auction.

## Without a round for the moves

After Ctrl-C or an early `fetch`, the command annealed the current placement, and took the incumbent if that failed. With the same work, on 10,000 VMs:

| Incumbents of the 12 shapes | Repair: rows | Exchanges: moved VMs |
|---|---|---|
| Round 0, in all | 25,482 | 11,745 |
| The last, in all | 95,800 | 56,236 |
| The last, median | 8,929 | 4,101 |

The repair was better only on three incumbents of round 0, by 1 to 44 moves. Large inputs now get the exchanges, unless a limit or a price needs further rows.
That does not always suffice for exit status 0. Of three fresh pools of 10,000 VMs that were stopped after round 2, `series-noise-t3` got it. `cloud-noise-t4` and `analytics-t1` were still a quarter of their VMs above the counting bound.

## Small nights keep their search

On 33 nights of 200 and 1,000 VMs, 2 s of exchanges from the incumbent ended above the phase's plan on all but five, mostly by 5% to 25%, and up to four times on `services-equal`. From that plan they saved nothing on
most nights, and at most 8%. So nights of up to 2,500 items do not run them.

## Through the command

The question for a cluster was whether these gains hold under a real deadline, and on kinds of input that were not used for tuning. One run each with 8 workers. The pools have 300 s and seed 9101.
The new build also keeps more of its incumbents near the current hosts, so these tables show both changes together.

| Pool | 0.8.0: hosts, moves | New |
|---|---|---|
| `cloud-noise-t1`, 10,000 | 1,498; 7,534 | 1,498; 4,595 |
| `cloud-noise-t4`, 10,000 | 1,391; 9,136 | 1,391; 4,421 |
| `series-noise-t3`, 30,000 | 2,448; 13,167 | 2,447; 8,616 |
| `cloud-noise-t4`, 30,000 | 3,479; 18,559 | 3,479; 13,896 |
| `series-noise-t3`, 100,000 | 8,708; 37,913 | 8,708; 28,870 |
| `cloud-noise-t4`, 100,000 | 11,305; 54,589 | 11,312, after fewer rounds; 38,249 |
| `dedicated-catalog-t2`, 100,000 | 8,651; 20,341 | **8,652; 20,892** |
| `analytics-t4`, 10,000 | 1,792; 9,255 | **1,793; 7,568, with status 5** |

| Other input, 150 s, seed 9111 | Before | New |
|---|---|---|
| `cloud-noise` with costs, 10,000 | 9,442, with status 5 | 4,233 |
| Hosts that all differ, 50 VMs on each, 30,000 | 9,245 | 7,153 |
| `dedicated-overhead` on full hosts, 3,000 | 1,458 | 949 |
| Spread groups and a tolerated failure, 4,000 | 1,931 | 1,297 |
| `series-large`, 20,000 | 6,351 | 5,612 |
| `vps-resident` with rules, 10,000 | 3,101 | **3,344** |
| `database-replicas` with costs and rules, 4,000 | 1,683 after 75 s | **1,857** after 43 s |
| Eleven others on equal hosts, among them two with samples | | From 7% fewer to 1% more |

Two further inputs had other host counts. One was a fault of the search for hosts. On the other, with 5,000 VMs on hosts that all differ, the incumbent's plan needed hosts that do not exist, but it had ended the passes.
The run delivered 944 hosts instead of 729. Below a region, such a plan of the exchanges no longer ends them.

**What it costs.** A plan of the exchanges ends the passes earlier, and a later pass would sometimes have been up to 10% better. Where exchanges gain nothing, they add one task to the first pass and at most one round of 6 s of work.
Below 7,500 moves that round is shorter in proportion, and a plan within 200 moves of its bound has none.

## At full size

The question for a cluster was whether the targets hold on 32 and 200 workers, which one machine cannot run. These are the 12 shapes with 100,000 VMs of the fresh seed 9177 and a deadline of 300 s, with one master and 32 one-core workers each.
Both versions ran at the same time, once, on machines whose speeds differ. The new one is d898c2ae, which also has the changes to the search for hosts. Every run had exit status 0, and its plan passed `check_run.py`.

| Pool | 0.8.0: hosts, moves | New | Its next row | Seconds for the moves: 0.8.0, new |
|---|---|---|---|---|
| `dedicated-catalog-t1` | 11,985; 65,053 | 11,985; 19,958 | 19,114 on 6 more | 233, 38 |
| `dedicated-catalog-t2` | 8,242; 22,352 | 8,242; 22,348 | None | 20, 20 |
| `series-noise-t1` | 9,682; 35,870 | **9,683**; 33,599 | 29,629 on 7 more | 15, 45 |
| `series-noise-t3` | 8,990; 33,284 | 8,990; 29,743 | 24,007 on 11 more | 19, 38 |
| `cloud-noise-t1` | 14,940; 43,281 | 14,935; 44,348 | 38,751 on 20 more | 13, 62 |
| `cloud-noise-t4` | 12,729; 49,088 | 12,726; 44,111 | 37,703 on 24 more | 18, 65 |
| `in-memory-t1` | 31,788; 20,005 | 31,788; 20,016 | None | 11, 15 |
| `in-memory-t2` | 20,651; 25,729 | 20,651; 25,636 | 25,366 on 7 more | 15, 38 |
| `database-replicas-t1` | 23,602; 36,530 | 23,601; 35,734 | None | 17, 18 |
| `database-replicas-t3` | 20,951; 29,921 | 20,951; 29,583 | None | 13, 30 |
| `analytics-t1` | 21,012; 70,463 | **21,014**; 65,967 | 63,940 on 331 more | 17, 20 |
| `analytics-t4` | 18,131; 35,418 | 18,131; 34,900 | 33,770 on 9 more | 16, 16 |

The catalogue on identical hosts is the case that had been reported. Its result now comes after 61 s instead of 262.

| Pool | 8 workers: hosts, moves | 200 workers | Seconds of search for the hosts of 8 workers, with 8 and 200 |
|---|---|---|---|
| `cloud-noise-t4` | 12,742; 37,525 | 12,724; 46,314 | 168, 74 |
| `analytics-t1` | 21,040; 52,149 | 21,013; 68,740 | 171, 70 |

The last of these four runs had exit status 0, but its check had not ended when the machines were returned.

| Target | Result |
|---|---|
| Status 0 with at most 1.5 times the moves of the next row, on 11 of 12 shapes | **Met** on all 12, with at most 1.24 times; 0.8.0 missed only the first. No run has a row on exactly one more host, so this compares with one on 6 to 331 more, and four have none with fewer moves |
| On no more hosts than 0.8.0, on 11 of 12 | **Missed:** 10 of 12. Two pools have one and two hosts more, and three have one to five fewer. The search for hosts had 11 and 15 s less on those two, since the moves now reserve more |
| On 200 workers never more moves than on 8 at equal hosts | **Not shown.** No pair ended on equal hosts. Each further host cost about 500 to 600 moves |
| 200 workers three times sooner at the result of 8 | **Missed:** 2.3 and 2.4 times for the hosts alone. The moves come only after the search for hosts, so all four results took 237 to 262 s |

Pools of 10,000 and 30,000 VMs ran only with 8 workers, in the runs above. All 12 of 30,000 met the first two targets, and 11 of those of 10,000.

### What stands in the way

| Share of the time of the rounds for moves | Tasks, on average | Waiting for the last task | Driver | Slots in use |
|---|---|---|---|---|
| 0.8.0, 32 workers | 48% | 29% | 24% | 40% |
| New, 32 workers | 47% | 24% | 28% | 47% |
| New, 200 workers | 28% | 20% | 51% | 13% |

- **The driver orders each round's plan on one thread.** That takes 4 to 5 s for 45,000 moves, and 8 s for the 68,000 of `analytics`. Half of a profile was the balancing of the free capacity. A task of the next round could do both, at the price of a plan that is one round old.
- **More than 53 slots have nothing to do** at 100,000 VMs, since smaller parts lose what they gain. Further work lowers the moves only with its logarithm.
- **Three pools were still gaining at their deadline,** about 1% a round. Their runs ended after 261 s, so the reserve for the output took nearly 40 s.
- **`analytics` moves two thirds of its VMs,** against a bound of a sixth. Neither the auctions nor the exchanges change that, and only the price of a host in the search for hosts decides it.
