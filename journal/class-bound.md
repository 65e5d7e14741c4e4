# A bound for regions from item classes

## The problem

The LP of 100,000 distinct VMs takes two minutes on one core, and no tree over them closed. So a region had only the bound of its total demand, which is 1.3% below
the LP on `database-replicas` and 3.3% on `dedicated-catalog`. A prototype rounded VMs down to the corners of 4,000 boxes, with one weight for each resource, in one task of 12 to 50 s.

Figures are for `bench/generate --suite region --vms 100000 --seed 1` unless stated. Work is in seconds of work units. For `database-replicas-t1`, the volume bound is 22,941, and
the LP of all VMs is 23,263 after 104 s; it had not converged, and is probably near 23,250.

## The record

| Design | Verdict |
|---|---|
| The certificate lists each class's demands, and the verifier checks dominance | It needs a check that can be wrong, and fails when the proof is restated for exact demands that are slightly lower |
| It lists only each item's class, and the verifier takes the minima | Chosen. No class can exceed an item |
| It lists the splits of a k-d tree | A quarter of the size, but it cannot express the reassignment below |
| All cuts of a host-type certificate refer to the classes | Volume cuts lose by the rounding, and `check_run.py` would need the classes, whose divisors can be greater |
| Only price cuts refer to them | Chosen. `root-prices.json` and `check_run.py` are unchanged |

## Which classes

The true prices of `database-replicas` are a plateau, the VM's share of the CPUs, with deviations for the 10% to 20% of VMs that are extreme in IOPS, disk or network. Classes that are split
evenly round all three down so far that the LP never leaves the plateau, and its prices then say nothing about where to split.

| Classes for `database-replicas-t1` | Count | LP |
|---|---|---|
| Equal weights for the three measured resources | 8,000 | 22,946 |
| The best global weights tried, which resolve only IOPS | 2,000 | 23,079 |
| An added dimension, the sum of the three | 2,000 | 22,940 |
| Local slopes from the LP of the rounded-down classes, refined five times | 4,000 | 22,949 |
| Local slopes from an LP of the class means | 4,000 | 23,076 |
| The same, and each VM moved to the highest-priced class that it dominates | 4,000 | 23,167 |
| The same | 16,000 | 23,235 |
| The same, with slopes updated from the rounded-down LP | 4,000 | 23,062 |

Slopes from the rounded-down LP lock it into the resources that it already resolves. Slopes from the means alone gain 130 hosts over equal weights, and reassignment alone gains 90 more. On
`cloud-noise-t1`, 4,000 such classes have 14,861, against 14,842 for the best global weights at 2,000.

These failed or gained too little:

- Further LPs of means as the classes grow: 23,247 to 23,251 at 20,000 classes, against 23,244 without, for a quarter more work.
- Reassigning only for a gain above 0.002 hosts: 14,853 against 14,861. Without a split after it, though, reassignment follows the noise of the prices: 16,000 classes of `cloud-noise` collapsed to 3,674.
- Treating the demand that the rounding loses as a fluid. That is the sum of a class cut and a volume cut, so it proves no more than the better of the two on identical hosts.

The opening's result varies from 23,060 to 23,165 with the size and seed of the LP of means. So each opening task draws its own, and the best continues.

## Using more workers

A warm start across a refinement needs 0.2 ms of work for each class, against 0.6 to 1 ms from a cold start. Averaging six seeds of one LP step halved the counterexamples of the next tree, but did not move the objective faster. The
LP therefore remains the critical path, and more than 16 tasks for it are not planned.

The first version repaired each tree in one task. In rounds of 4 s it stopped at 23,172, because trees of 10,000 classes did not fit. More slack hardly helps: at 14,600 classes, a tree took 5.9 s
with 0.03% and 3.6 s with 0.3%. The divided repair reached 23,219 after 29 s.

Dividing has a price where the heuristic pricer misses many patterns. On `cloud-noise`, each part rediscovers violations that a single task would have repaired once: 36 s of work for a tree that takes 0.6 s
afterwards. With divided repairs alone and classes that always grew fourfold, that night had 14,844 after 27 s. Alternating LP and whole trees on 5,700 classes had 14,860 after 20 s. Both designs are kept, and
the loss of the first repair selects one. The classes grow only while that gains more than this loss. Without that rule, the optimism of the pricer counted as a gain, and `cloud-noise` grew to 34,000 classes that no repair could prove.

| Repair | Parts | Longest task | Work of all tasks |
|---|---|---|---|
| `database-replicas-t1`, 16,000 classes | 1 | 5.8 s | 5.8 s |
| Splitting every node above the mean size, two levels at a time | 4 and 10 | 5.8 s and 4.5 s | 12 s and 24 s |
| Splitting the largest nodes depth-first | 4 and 10 | 3.9 s and 3.1 s | 15 s and 27 s |
| `cloud-noise-t1`, 4,000 classes | 1 and 6 | 2.3 s, and 6 s in two rounds | 2.3 s and 41 s |

So a divided repair lets a tree of any size finish, but it is at best twice as fast. With equal depths, one node of 138 held 64% of the work, and every task must walk that spine itself.

Two mistakes showed only in whole runs:

- Each round's better proposal replaced the open tree, which had had one task with 39% of a round. No bound was ever proven. Proposals now wait, and a new tree gets the whole round.
- The splitting skipped nodes without evaluating them, and the search then took a parent for unevaluated whose LP its last child had taken over. The bound tree refuted those prices, as it should.
  `DividedRepairTest` compares every division with brute force.

## Smaller nights and time series

| Night, seed 7 | Volume bound | Classes | Ordinary search, two workers |
|---|---|---|---|
| `cloud-noise-t5`, 10,000 VMs | 1,180 | 1,210 after 3 s of work | 1,208 in round 4 and 1,211 in round 11 |
| `in-memory-t4`, 10,000 VMs | 2,564 | 2,631 after 2 s | 2,631 in round 1 |
| `database-replicas-t3-rules`, 10,000 VMs | 1,885 | LP of 1,884 with 5,712 classes | Not run |
| `samples`, 70,000 VMs with 48 samples, seed 1 | 2,436 | LP of 2,428 with 10,000 classes | Too large |

Below 20,000 VMs the classes give a bound sooner, but never the last host, and the nights that stay open there lack that host or a placement. So the kind runs only in regions. With 29 VMs on each host, the LP of
the time series has almost no waste to find. Dropping samples would only make its trees cheaper, so the record has no such field. On `analytics`, too, 16,000 classes stay below the volume bound: 20,591 against 20,606.
