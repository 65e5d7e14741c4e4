# Pins and clusters

**Problem.** On an RVTools export, 100 of 164 moves crossed clusters, a pinned VM moved, and plans asked for `new-1` while real
hosts were off. The bound must hold for these rules, and the search knows only nameless items on identical hosts.

## Pins

| Option | Consequence |
|---|---|
| Hosts with a reduced capacity, in the solver | Several bin types in the LP, the pricing and every certificate. Not built |
| Repair after the search | The host count would no longer meet the bound. Not built |
| One item for the VMs pinned to a host, and one conflict group for all such items | No change to the search or the proofs |

The reduction is exact because hosts are identical. It matched brute force on 300 random instances of five VMs. Through the
commands, 100 random inputs with up to three clusters, pins, groups and host states gave the brute-force optimum (81) or were
refused where brute force found no placement (19).

Three fleets of 1,000 VMs were solved, fed back with 10% of the VMs pinned and three hosts in maintenance, and solved again on
3 workers. The optimum stayed at 25, 42 and 242 hosts, proved in 3, 3 and 5 s against 2, 6 and 5 s without pins. Each plan moved
only the VMs of the three hosts and powered on three real ones.

## Clusters

| Option | Consequence |
|---|---|
| One instance, with conflicts between clusters | A conflict group cannot say "apart from all of those" without a pair for each two VMs. One bound for all, and a search tree that is the product of the clusters' trees. Not built |
| One run for each cluster, in sequence | A hard cluster takes the deadline from those after it. Not built |
| One run for each, side by side | A bound, a proof and a resume for each, with no new records |

Locally the runs share one set of worker processes: a set for each would start 100 JVMs for 100 standalone hosts.

Each run plans its rounds for all N workers, so the workers are oversubscribed and some rounds reach their clock limit. The guess
was that planning each for a share would do better. It cut fewer rounds short but ended with more hosts, and it would leave the
last open cluster with only its share. Total hosts and bound after 30 s on 4 shared cores, two runs each, with five uniform
demands of 10% to 50% of a host:

| Input | Planned for 4 workers | Planned for 1 |
|---|---|---|
| 20 clusters of 500 VMs | 3,111 and 3,066; 15 of 86 rounds cut short | 3,122 to 3,123 and 3,066; 7 of 115 |
| 100 clusters of 60 VMs | 2,009, proved | 2,009, proved |

## Deadline

All runs write their results at once, and the totals follow. Each run's deadline is therefore earlier by 0.3 s plus 30 ms for each
cluster, at most a quarter of the deadline. With a deadline of 20 s on 4 cores, at a load average of 67 on 32:

| Input | Last cluster's result | Totals |
|---|---|---|
| 20 x 500 | 16.5 s | 16.7 s |
| 20 x 500, with current hosts | 18.3 s | 18.5 s |
| 100 x 60 | 14.4 s | 14.5 s |
| 100 x 60, with current hosts | 19.7 s | 19.9 s |

The last row used the whole reserve, and some of its clusters completed no task. No smaller reserve was tried.
