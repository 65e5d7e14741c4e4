# Rebalancing prices for a small pricing tree

## Problem

On 500 machines, the search for hosts took 64% of a midnight's work, and nights of measured sizes took 86% of that. On 432 fresh hosting nights of 200 and 1,000 VMs,
stopped after 30 s of work, `analytics` at 1,000 VMs was 2% of the nights and 48% of the work. By kernel, the CPU time of those runs went to:

| Heuristic pricing | Proximal master | Overload search | Count trees | Pricing trees and their samples |
|---|---|---|---|---|
| 37% | 16% | 15% | 8% | About 13% |

So the kernel of exact pricing is not the largest share. But its trees decide how long the LP must converge before a proof is affordable, and whether one is.

Work is in seconds of work units. Tree sizes are sampled estimates from single runs.

## What fills the tree

`analytics-n1000-s802` has an LP of 203.047. With discounts for a slack of 0.05, its tree has 1.6e8 nodes at depth 4, 8e8 at depth 5 and 7e8 at depth 6.
We expected those to be the last levels, where a table of pairs and triples would replace the search. A listing of sampled nodes showed otherwise:

| Depth | Value still missing, in hosts | Excess of the node's Lagrangian bound | Shortfall of its best real pattern | VMs that complete it |
|---|---|---|---|---|
| 4 | 0.2 to 0.4 | 0.0003 to 0.003 | 0.002 to 0.007 | 3 to 5 |
| 5 | 0.12 to 0.3 | 0.0001 to 0.001 | 0.003 to 0.02 | 1 to 3 |

A table would need a resolution of about 0.002 host in five dimensions, ten million cells, and all subsets of up to four small VMs. We estimated a gain of 8 times, for a new rule in both the
solver and the verifier, and did not build it. The table above suggests something cheaper: nearly all nodes are open by less than 0.001.

## The idea

A discount lowers prices and loses their sum. But the LP's objective is flat near its optimum. If the small VMs that fill the tree get cheaper, the large VMs that share their hosts can get dearer, and the
loss is of second order. The LP solution of a node is a fractional pattern, and the node closes if that is worth at most the threshold. So sampled solutions become columns of the master with an upper
limit on their value, which in the dual is a hinge penalty on the excess. A feedback loop sets that limit so that the objective falls by the planned loss. No rule and no record changes.

| Night | Slack | Discounts, 2 s | Rebalancing alone, 2 to 4 s |
|---|---|---|---|
| `analytics-n1000-s802` | 0.05 | 272 | 25 to 36 |
| The same | 0.02 | 793 | 88 to 95 |
| `services-equal-n1000-s819`, 183 types | 0.025 | 583 | 32 to 48 |
| `measured-bind5-k05-s307` | 0.4 | 643 | 87 to 91 |
| `measured-bind5-k05-s301` | 0.22 | 8,440 | 276 to 296 |
| `analytics-n3000-s801` | 0.3 | 2,390 | 1,180 to 4,500 |
| The same | 0.7 | 1.2 | 61 to 3e11, from one iteration to the next |

We tuned on these nights. The last row is the failure: a raised price can open a region of small VMs, whose subtree is exponential, and the next sample then closes only that one. Discounts never open one. So
rebalancing spends three quarters of what discounts used to get, discounts follow it, and only every second prover rebalances.

| Change, by itself | Effect |
|---|---|
| Penalties from the threshold on, without a margin | The master satisfies all samples and spends only a third of the slack: 350 to 550 s on `services-equal`, against 32 |
| A margin of 1, 4 or 16 times the slack per host | 32 s, 48 s, and unstable |
| Keeping old columns that have a value, with walks of one move instead of three | 4% to 12% smaller trees at 1,000 VMs, and 2.5 times at 3,000 (kept) |
| No raised prices for the cheaper half or three quarters of the VMs | No gain, and up to 60% larger trees |

A repair pass still loses about 0.04 host at 1,000 VMs to patterns that the walks miss. Rebalanced prices therefore leave 0.06 host to the threshold, where the slack allows it.

## Whole runs

On 8 slots, in virtual time:

| Night | Before | After |
|---|---|---|
| `analytics-n1000-s805`, LP 220.18 | Open after 191 s | 61 s |
| `analytics-n1000-s808`, LP 229.19 | 79 s | 52 s |
| `analytics-n1000-s807`, LP 212.25 | 27 s | 43 s |
| `measured-bind5-k05-s307`, LP 201.49 | 580 worker-seconds on 64 workers, with an earlier release | 189 s |
| `measured-bind5-k05-s301`, LP 205.22 | 1,200 worker-seconds, likewise | 449 s |
| `analytics-n1000-s802`, on 400 slots | Not run | Open after 334 s, by when its LP had fallen to 203.025 |

The third is the cost: a round with rebalancing is twice as long, and its first pass lost its slack.

The gain of whole runs is far below that of the trees, because the LP must still converge first, which takes 20 to 60 s at this size. On twelve fresh `analytics` nights of seeds 811 to 822, stopped after 80 s of work, nine are proven instead of
eight, with 497 s of work in all instead of 548. Two became slower, 40 s against 28 and 33. So did one `services-equal` night of a fresh midnight, 56 s against 20. These figures include the longer LP steps and the new count trees.
The heuristic pricer is now the bottleneck of these nights.

## The same for count trees: lost

After a night's drift, `services-equal` has 1,000 distinct VMs in about 170 tight clusters, at 8 per host. Its pricing tree falls from 1e14 s to between 3e6 and 4e8 s, which is still out of reach, and
its count trees take hundreds of seconds. We sampled count trees by strata of their columns and gap, and fed those nodes to the master. With a slack of 0.8, the repair pass then took 17 s and lost 1.14 times the
slack. With the discounts of the pass alone it takes 5.8 s. The walks miss too many patterns there, and the master moves its prices into exactly those gaps.

The sampler is `CountSample` in the commit "Try coarse rows, paced discounts and a sample of count trees". This family remains the costliest of a midnight. The next design to try is a tree whose leaves
are all hard constraints of the master, and which splits only the leaves in the master's support.

## The kernel

It stays at 8% of its roofline. Even the whole factor of 12 would gain no more than the smaller trees do, and would leave the verifier's search as long as before, which smaller trees shorten too.
