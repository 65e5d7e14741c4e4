# Few moves at every size: shards of the current hosts

**Problem.** Above 4,000 items the phase annealed the whole fleet. Where that failed, it delivered the incumbent's loads, which move most VMs: 5,819 rows on a steady night of 10,000.
Three of eight mixed nights of that size had no usable plan after 120 s. Terms and conditions are those of [move-auction.md](move-auction.md).

## From the incumbent, or from the current placement

| Design | 1,000 VMs | 3,000 | 10,000 | 100,000 |
|---|---|---|---|---|
| The incumbent's loads on the nearest hosts, then annealing | 402 on steady `analytics` | 2,857 on steady `analytics` | 5,819 on steady `vps-resident`, on 626 hosts | Not run |
| **One search from the current placement, on the incumbent's host count** | About 260 | About 1,400, but on 3 more hosts | 838, on 628 hosts | 27,558 on `cloud-noise`, at the incumbent's 14,946 hosts |

The second search selects the hosts too: it exchanges an active host for one that is worth more at its prices. It also found 14,921 hosts on that region, with 34,299 moves, after 2.2 s of work on each of 32 slots,
where the search for hosts had 14,946 after 140 s on 8 busy workers. It still takes its host count from the incumbent. Proposing incumbents is the next design to try.

The first design remains the fallback, because only it is certain to reach the count. It cannot be sharded well: the origins of a shard's items are nearly all in other shards.

## The size of a shard

| Night of 3,000 VMs | Three shards, dealt anew at random | One shard |
|---|---|---|
| `database-replicas` | 555 rows after 8 passes, on one more host | 336 after one |
| `in-memory` | 554 after 8, on one more host | 435 after one |
| `memory-optimized` | 416 after 3 | 352 after one |

The guess was that new partners in each pass would make up for a small shard. They do not, for two reasons. A larger pool has tighter patterns. And a VM whose origin is in another shard can never return, so
moves only accumulate. Shards therefore have at least 2,500 items, the deal keeps hosts together along their moves, and spare slots repeat a shard with other reserves. The auction is linear, so the limit
of 5,000 only bounds the length of a task. The gain of the clusters alone was not measured.

The deal evens out demand less capacity in each resource, by swaps. Without that, a shard's rounding would waste half a host.

## Results of the first pass

| Night | Rows | Counting bound | Work a slot |
|---|---|---|---|
| Four mixed nights of 10,000 VMs, 4 slots | 9,872; one needed a second pass | 8,276 | 3.8 s to 6.3 s |
| 10,000 VMs with 48 samples | 1,831 | 1,635 | 3.9 s |
| `cloud-noise`, 100,000 VMs on identical hosts, 32 slots | 27,558 | 9,845 | 3.2 s |
| The same on four types, a whole run on 8 workers | 25,084 | 16,926 | |

At 100,000 VMs the driver takes 1 s to deal and 2.5 s to merge and order, both cold. A task for the order would add a round, and a deadline could then fall between a pass and its plan.

## When the count is out of reach

With 14,863 hosts, 0.6% above the volume, four passes ended 58, 49, 46 and 42 hosts higher, at 34,300 to 41,033 moves. The incumbent's loads would move nearly all VMs, which is over a thousand moves for each of those hosts.
A region therefore first kept a plan within 0.3% of an unproven incumbent, and any large fleet its last plan at the deadline. That broke the promise to return the best placement, and the verifier's range check had been widened for it.

The guess was that a better end would reach the count. These are single runs at 25,000 VMs, against incumbents of 11 or 12 rounds on 5 workers.

| Attempt | `cloud-noise`, 3,716 hosts | On four types, 2,977 | `database-replicas`, 5,873 |
|---|---|---|---|
| One pass, 25 s of work | 3,722 hosts, 8,567 moves | | |
| Five passes, 476 s | 3,718; 10,819 | | |
| One pass at eight times the highest price | 3,720; 11,235 to 12,041 | | |
| Shards of 6,000 at four times that price | 3,723; 10,172 | | |
| One pass at 2.8 times that price | 3,720; 10,110 | 2,978; 10,082 | 5,905; 11,618 |
| Then up to four shards of the hosts with the most waste and the left-out items | 3,720; 10,328 | 2,977; 10,375 | 5,904; 11,983 |
| The incumbent on the nearest hosts | 3,716; 21,598 | | |

The waste is spread over a third of the hosts, so collecting it helps only where less than a host is missing, which further passes solve as well. The incumbent's last hosts come from shards of up to 20,000 items, and with four VMs on a host its patterns
hardly ever hold two VMs of one origin. Stopping the search for hosts early would hide those hosts, not find them.

So **the state has a plan on the incumbent's count from the first pass on**, and the passes' plans are rows of the table until one reaches it. That is a real loss in moves on such nights: twice as many, for 0.05% to 0.5% of the hosts.
In a region one task of the first pass orders that plan. Its first version took 36 s for 80,000 moves and missed a deadline, because waiting VMs filled the one range of emptied hosts that was sampled. With random ranges it takes 7 s.

[stay-bonus.md](stay-bonus.md) later removed that loss.

## Effort

At a midnight of 2,000 nights, the 60 with 3,000 or 10,000 VMs spent 33,000 worker-seconds on their moves. Each of up to 32 parts of up to three proofs repeated the prices, while all trees of a night with seven or more VMs on a host
take 2 to 3 s at 3,000 VMs, and 13 to 43 s with four. The parts now follow that work, a task has at most 10 s, and annealing ends after 50 ms for each item. The gain of each change alone was not measured.

The next midnight had two nights of `database-replicas` with 10,000 VMs that moved far more: 8,867 instead of 1,659 on two hosts fewer, and 8,098 instead of 4,642 on equal hosts. The first is the price of the incumbent's count.
For the second, the likeliest cause is that one stalled pass ended the passes, so fleets of up to 12,500 items get two again. That change was not measured.

## Through the command

One run each with 32 workers on a quiet machine. On 100,000 fresh VMs of `cloud-noise` with a deadline of 120 s, the plan is the incumbent: 14,968 hosts and 88,559 moves, with a bound of 20,148. The table offers 14,978 hosts with 38,933 moves.
The run ended after 100 s with its phase incomplete.

The nine nights of `many-moves` with 3,000 VMs or more, at a deadline of 60 s, all have the released host count, with 6,782 moves and a bound of 2,143. `analytics` has 2,993 of those moves, since no pass reaches its count.
Six nights take 11 to 19 s with a complete phase. The count trees added nothing to the boxes on `vps-resident`, `storage-clusters` and `analytics`. On `storage-clusters` with one more host, 17 parts proved no more than 11, so the cause is not known.

## Not built

- Prices that pass from one pass to the next. Each auction starts cold, which takes about a tenth of its work.
- Higher prices for the trees of dense nights. The bound grows about linearly with the mean price: 179, 275 and 607 at 0.7, 1.5 and 4 on `vps-resident`, for 8 to 15 s. But the parts' short pricing does not follow: at 2.5 times the price, three nights proved 176, 379 and 211 instead of 190, 289 and 219, for twice the work.
