# Searching under spread groups and restarts

## Problem

Both [failure rules](failure-rules.md) couple hosts, so they fit no pattern, and every search and proof works on patterns. On an estate of 122 hosts in four clusters, a greedy script met all rules on 78 hosts, and the volume bound was 68.

Unless they say otherwise, figures are single runs of `bench/generate --suite failures` with 1,000 VMs, seed 5, 4 workers and 60 s, on a busy machine.

## Where the rules enter

| Option | Verdict |
|---|---|
| Teach each search the rules | Not built. There are a dozen searches, and the LP and the dives cannot know them anyway |
| A gate inside `Incumbent` and `Findings` | Not built. The dives take their target from the incumbent, so a rejected placement is found again and again. Each new search would have to remember the gate |
| **Wrap both phases, and nest their states** | The inner searches are unchanged and never see the rules, so none can break them. Shards and costs, which were written at the same time, needed only forwarding |

The price is a second local search, `ViolationSearch`. `OverloadSearch` works on interchangeable copies and host types, and has no pins, domains, move costs or limits for single hosts.

## The bound

The first idea was a new cut for the tree over host counts: the hosts less the largest hold everything. It is not linear in the counts, and it would have strengthened only the volume, while most nights need prices for their last host.
Virtual items put the same facts into the instance, so prices, pools and trees all gain, and the placement searches leave the room too. No certificate changed.

One trap: a restart ignores spread groups, so the standby item is valid only if the relaxation drops them.

With seed 5, 21 of 24 nights were proven in the first version. On tiny random instances the search found the optimum of 598 of 600, and proved 562.

Two stronger bounds were estimated and not built:

| Bound | Estimate |
|---|---|
| Reserve the mean host's demand above the headroom, instead of the largest VM's | 0.2 to 0.5 hosts against 0.5 to 0.6 for the largest VM, on four nights with a gap. No gain |
| The hosts of a label need the slack P / (m - 1) - H, for their VMs' demand P, their number m and their total headroom H | 117 GiB on the estate's largest cluster, where 28 hosts leave 120. No gain on that seed, but it is near |

## Few moves

| Night | The relaxation, with its standby item | **The incumbent's reserves, and exchanges of whole hosts** |
|---|---|---|
| database-replicas, spread | 1,011 moves | 348 |
| database-replicas, both | 276 | 205 |
| cloud-noise with labels, restart | 336 | 266 |
| cloud-noise with labels, both | 983 | 441 |
| analytics with labels, restart | 113 on 195 hosts | 287 on 176 hosts |
| analytics with labels, both | 997 | 362 |

About 1,000 moves means that every repair failed, and the incumbent was delivered. The two changes were measured together, but the first row has no reserves, so it shows the exchange of hosts and a high weight of overloads alone.
With a low weight, the first conflict starts a cascade of overloads, and the dive's tight patterns are lost. In the rows with labels, the standby item landed on a host without them, and the plan left no room on those with them.

The results of a large fleet's shards carry no digest of the virtual items. The first version dropped them for that, so such a phase would not have ended. `RuleMigrationTest` now has a fleet of that size.

## Hosts of a label

Reserves alone never lighten the host that fails. Where five hosts share a licence, the large ones collect the most licensed VMs, and their restart needs the most room. So a repair now also exchanges a restricted VM without a restart for unrestricted ones.

| Estate, 8 workers on a quiet machine | Seed 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Reserves alone | 70 | 69 | 70 | 68 | 69 | 72 | 69 | 70 |
| **With the exchange** | 70 | 68 | 69 | 67 | 69 | 72 | 69 | 70 |
| Bound | 68 | 67 | 67 | 66 | 68 | 70 | 69 | 70 |

It changed no host count on 13 generated nights with headroom.

## Tiny clusters

An enumeration of 660 clusters of up to six VMs found 8% with more moves than needed, and one that ended with missing hosts although a plan existed. There, a member of the VM's anti-affinity group sat on its only restart host, which no reserve can mend.
The repair now moves such a member, and `ExhaustiveSearch` enumerates tiny clusters. On 181 feasible clusters, none then had more hosts or moves than the optimum. The two were not measured apart.

## When to stop

Without a rule of its own, a cluster of six VMs with a real rule gap would search for the default 30 minutes. The limit of 60 s of work at 1,000 VMs was chosen so that 8 workers stop after about 10 s, and was not tuned.
