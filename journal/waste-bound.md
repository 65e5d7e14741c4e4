# A bound for regions from the waste of outliers

## The problem

On `analytics` with 100,000 VMs, 400 workers ended with the bound of round 0, as 8 did. Its five resources are all measured, so 16,000 classes lose more by their rounding than the
LP gains. The class bound gave up after 9 rounds, and nine tenths of the gap were the bound's.

Figures are for `bench/generate --suite region --vms 100000 --seed 1` on identical hosts, in single runs. The constants were tuned on these two nights. Work is in seconds of work units; the
count trees took 2.5 ns for each unit on a busy machine.

| Night | Total demand | LP of all VMs, after 110 s of one core | Class bound |
|---|---|---|---|
| `analytics` | 20,804 | 20,963 | 20,804 |
| `database-replicas` | 22,941 | 23,263 | 23,219 after 29 s |

## The first plan was wrong

The plan was to divide the LP of all VMs, and then its tree. The tree ended that before any LP was divided:

| Count tree of all VMs | Slack 0.3% | Slack 0.1% |
|---|---|---|
| `analytics`, 6,000 VMs | 1.3 s | Open after 18 s |
| `analytics`, 25,000 VMs | Open after 75 s | Open after 75 s |
| `database-replicas`, 25,000 VMs | 4.0 s | 3.9 s |
| `database-replicas`, 100,000 VMs | 48 s, for 23,208 | Not run |
| `cloud-noise`, 25,000 VMs | 12 s | Open after 75 s |

A plot of the prices showed the way. Nine tenths of the VMs have their share of the binding resource, plus noise that keeps the tree open. The 4,000 VMs that leave the least room in another resource
have 271 of the 271 hosts by which prices exceed that share by more than 0.01 on `analytics`, and 518 of 521 on `database-replicas`. So only those may exceed it. That removes the noise, and it leaves an LP with a
twentieth of the walks and one small subtree for each outlier.

## The LP

| Design | `analytics` | Work |
|---|---|---|
| All VMs, without limits | 20,963 | 110 s |
| 3,000 outliers priced against all VMs, with the limits applied only when the center moves | 20,918 and 20,958, from below | 9 s and 41 s |
| The same with 8,000 outliers | 20,842 and 20,957 | 23 s and 107 s |
| 4,580 outliers and about 14,000 sampled partners, with slack columns for the limits (chosen) | 20,969 and 20,965, from above | 2 s and 6 s |

The master takes 2% of that work, so tasks with other samples add what one lacks. `database-replicas` converges more slowly: 23,314, 23,291 and 23,278 after each 2 s, and 23,262 in the end.

## The proof

**Tables instead of trees** (commit 17f066ed, removed by the next). For each tight dimension, one unbounded knapsack table over that and the binding dimension limits what partners add to any outlier. It would need no tree, and a check of about a second, but a new proof rule.

| Model | `analytics` | `database-replicas` |
|---|---|---|
| LP in all five dimensions | 20,962 | 23,262 |
| LP with partners in two dimensions | 20,944 | 23,252 |
| Its prices under tables of 1,024 by 512 levels, for single outliers | 20,923 | 23,047 |
| The same, lowering partners and outliers by halves while the table is filled | 20,938 | 23,084 |
| And for the 100,000 to 150,000 sets of outliers that fit one host | 20,907 | 23,016 |
| Column generation with the tables as the pricer, from a cold start, after 6 s | 20,874 | 23,029 |

The guess was that the levels would cost the most. Four times as many cells gave 3 and 5 hosts. A maximum over unlimited copies finds every overpriced partner, and each then lowers hundreds of outliers. As a pricer, the
tables offer all outliers the same few partners, so the LP stayed 900 hosts too high.

**A count tree with a subtree for each outlier** (chosen) needs no new rule, since the verifier accepts any branching. At first it did not finish in 70 s. Strong branching among 20,000 columns took 3 ms for each node, to close gaps of
0.0001 hosts. Lowering the outlier's price by that gap is far cheaper, and so is leaving out an outlier that gains little:

| Outliers | Hosts given up for a second | `analytics`: LP, bound, repair | `database-replicas` |
|---|---|---|---|
| About 4,500 | 1 | Stopped at a quarter, after 7 s | Stopped at a sixth, after 8 s |
| About 3,600 | 3 | Not finished | 23,263, 23,230, 15.7 s |
| About 2,200 | 3 | 20,955, 20,940, 7.6 s | 23,222, 23,209, 6.5 s |

So one rate now decides both, and it falls from repair to repair as far as the slots afford. Solving the LP of wide ranges of outliers closed no node, since fractions of outliers of other dimensions fill the host.

## In whole runs

The measurements through the command are in [large-run-ends.md](large-run-ends.md). These runs have only this kind of task, and their times are the work on the critical path:

| Night | Slots | Bounds |
|---|---|---|
| `analytics`, seed 1 | 8 | 20,948 after 7.0 s. Its check took 10 s of CPU in 6 shards |
| `database-replicas`, seed 8802, with the first repair after a fixed amount of LP | 12 | 23,267 after 20 s, 23,406 after 26 s |
| The same, with the first repair once the LP has stopped drifting (chosen) | 12 | 23,370 after 11 s, 23,405 after 20 s, 23,407 after 31 s |

On that night, the total demand needs 23,141 hosts, and the class bound had reached about 23,294 with 32 workers in two minutes. One round less of LP had cost 100 hosts and a tree of 72 s instead of 11 s. That rule was chosen on this seed.

More slots make the first bound earlier and allow smaller discounts, but the second repair is already within about 15 hosts of the LP. So 400 workers cannot halve the gap of 8 through this bound. What remains on `analytics` is about 10 hosts of
the bound and 20 of the placement.

The first whole run cut a tree of 7 s into 100 tasks that took 28 s, and its check into more than 50 shards of 0.5 s, mostly for building the tables of a certificate of 1 MB. Tasks and shards now grow with the certificate.

## Not built

- Outliers on several host types. Each size would have its own binding dimension and outliers.
- Volume prices from a mix of dimensions, or classes for the items that no outlier can use.
- A first round of the tree with more than one task. The engine opens a tree with one subtree, so the proof takes three rounds.
