# The serial ends of a large run

## The problem

400 workers spent 11 s before round 1 and 21 s after the last round of 100,000 VMs, and the command had 2.4 to 5.1 GiB resident. The input is 7 MB. A parser at 100 MB/s needs 0.07 s for it, and each of the about
30 passes over the VMs and hosts needs 0.01 s even with a cache miss for each. So the limit of either end is about 0.5 s, plus a cold JVM's 1 s.

## Where the time went

Seconds of CPU on the critical thread, from a sampling profiler, for `solve --max-rounds 0` on `database-replicas` with its hosts table. These are single runs on a machine with twice as many busy threads as cores.

| Step | 100,000 VMs, before | After | 250,000 VMs, with only the new index |
|---|---|---|---|
| Reading the hosts | 1.6 | 1.0 | 3.4 |
| Reading the VMs, and building the instance | 4.9 | 4.5 | 14.5 |
| The run's records and files | 1.3 | 0.7 | 4.1 |
| Loading the problems, and round 0 | 1.8 | 1.8 | 4.2 |
| The counting bound on moves | 0.5 | 0.3 | 1.3 |
| Checking the plan | 2.3 | 1.1 | 6.0 |
| The failure analysis | 8.2 | 0.5, beside the check | 1.2 |
| The other files and the report | 0.9 | 0.6 | 2.4 |

With all changes and as busy a machine, the command had 2.6 GiB resident at 250,000 VMs instead of 6.6, and 1.7 instead of 5.3 at 70,000 VMs with 48 samples. 20,000 VMs in 100 groups each still took 33 s, and 5,000 clusters 37 s.
`verify` took 33 s of CPU on its main thread at 250,000 VMs.

Only the failure analysis was quadratic: an item that fits few hosts scanned them all. A bitset for each of 64 levels of each dimension now excludes 64 hosts at a time, in the same order, so stored results still verify.

Everything else grows linearly and has no hot spot. No leaf of the reader has more than 4% of its time. It makes dozens of passes over lists of cells, with maps keyed by names, in code that runs once and is compiled late.
Skipping absent host columns, a shortcut for plain names and shared strings gained a sixth. The rest needs a reader on columns of integers and interned names, and a verifier on indexes instead of names, which were not built.

Independent steps now overlap from 5,000 VMs on: `instance.json` beside the problem's record, the audits of the instance, the placement and the moves beside the failure analysis, and the report beside the tables.

## The collector

The same command on a quiet machine of 32 cores, with the new index only, three runs each:

| JVM options | Seconds | Resident GiB |
|---|---|---|
| The launcher's | 21.9 to 22.3 | 2.8 to 3.6 |
| Huge pages | 18.5 to 21.0 | 2.6 to 3.9 |
| And the default thresholds of the optimizing compiler | 16.8 to 19.2 | 3.9 to 5.0 |
| Huge pages, and only the baseline compiler | 18.2 to 24.9 | 3.3 to 3.9 |
| Huge pages, and the parallel collector | 16.6 to 20.0 | 2.8 to 2.9 |
| Huge pages, a young generation of 400 MB and a small initial heap | 20.0 to 20.5 | 1.6 to 1.7 |

About 600 MB are live. The last row did not hold on a busy machine: G1 grows a heap that is far below its maximum as soon as pauses take 1% of the time, and had 2.0 to 2.7 GB. The parallel collector with the small young generation had 1.3 GB
there. So a command with a large input now has that, huge pages and the default thresholds.

## Whole runs

On the quiet machine, with `--max-rounds 0 --deadline 8s`, three alternating runs of `database-replicas`:

| Version | The run starts | Round 0 | End | Resident GiB |
|---|---|---|---|---|
| Before | 9.0 to 11.5 s | 10.9 to 13.7 s | 22.8 to 28.9 s | 3.4 to 3.9 |
| After | 6.4 to 7.1 s | 8.4 to 9.4 s | 16.8 to 19.8 s | 1.3 to 1.4 |

Their ends differ in kind: without a round for the moves, the command now derives a plan with tens of thousands of them, where it had one of 3,000 on 3,500 more hosts.

With 32 workers and a deadline of 120 s, in single runs of seed 1 that both passed their proof check:

| Night | First bound above the total demand | Hosts | Bound | Gap | After the last round | Resident GiB |
|---|---|---|---|---|---|---|
| `analytics` | 20,942 after 38 s | 20,988 | 20,953 | 0.17% | 9.3 s, of which the proof check 7.3 s | 1.85 |
| `database-replicas` | 23,077 after 28 s | 23,281 | 23,192 | 0.38% | 8.2 s, of which the proof check 6.0 s | 1.72 |

The reserve before the deadline was lowered from 14.5 s to 9 s for this output, and then restored. A run without a round for the moves orders a plan that moves most VMs, which took 8.5 to 10.4 s at 100,000 VMs and 32 s of CPU at 250,000.

`verify --full` took 21 s on the first. The search for hosts had only 50 s of each run, in five to eight rounds, and the bound of `database-replicas` was still rising.

On a cluster of one master and one slot, with the heap sampled every 20 s after a full collection, the leader had 110 MB live after the run and at most 246 MB during it. The worker had at most 303 MB. With the default heaps of a machine
of 128 GiB, they had 1.1 and 1.3 GB resident.

## The proof check before the last round

Two of four runs on a cluster ended with both checks owed, 20 s before their deadline of 300 s. The check had 8 and 12 s. It began after the last round, and ended at the cutoff, which leaves the whole output its time, although
the plan's check, which is half of that output, had run beside it.

| Option | Verdict |
|---|---|
| A longer reserve | It takes the time from the moves, and no estimate of a tree's check is trusted |
| The check may use the time of the plan's check | Kept. It adds 7 s at 100,000 VMs and 0.1 s at 1,000 |
| Jobs on the workers as soon as a tree closes | They would compete with the run's own rounds, and each needs two machines |
| Up to four threads of the command, from the commit of each bound on | Kept from 5,000 VMs on. The moves follow the last bound, so the final check usually has no task left |

The early check gives no verdict. A task that fails or is cancelled remains for the final check, which reuses a result only for the same certificate and the same rules.

## Many groups, and short deadlines

20,000 VMs in 100 groups each have two million memberships. Each of five instances sorted them, and the reader linked each in a multimap and gave it a list. CPU seconds of single profiles on a busy machine, before:
the sorts 1.7, the multimap and its spelling check 1.0, the merger's lists 0.5, the verifier's counts 0.8. The first three are now counting passes or lists, and the last runs beside round 0.

Seconds until `result.json` with `--deadline 15s --workers 3`, in three alternating runs on 32 cores. The first two inputs ran at the same time.

| Input | Before | After |
|---|---|---|
| 20,000 VMs, 50 resources, 100 groups each | 20.7, 16.1, 15.7 | 14.7, 16.0, 14.3 |
| 100,000 VMs of `analytics` | 28.4, 22.0, 22.2 | 24.0, 24.5, 22.0 |
| 5,000 clusters of 4 VMs | 52, 37, 67 | 28, 53, 54 |

So only the first has gained, and all three can still miss that deadline.

- At 100,000 VMs, round 0 is committed after 9 s. The other 13 s order, replay and write a plan of 80,000 moves that nobody may execute. The repaired current placement would be cheap, but has a sixth more hosts than the incumbent.
- We guessed that cold code was most of the reader's time. A third read in one process still takes 3.3 s of CPU against 7.6 s, and allocates 2 GB.
- Each cluster has 23 files and directories and 34 fsyncs, so that case measures the file system. It needs one store and one transaction for all clusters.
- The three decodings of the problem before round 0 stay on one thread, because a leader charges a run with the memory that its own thread allocates.

## Steps that exceeded their budget

| Step | Change | Result |
|---|---|---|
| The 207 ancestors of a count tree's node, with dense groups | Those beyond the budget only apply their branchings | 1.77 to 0.14 s of work |
| The class bound with 500 VMs on each host, whose first task had not ended after 50 s | It does not run above 64 | |
| The order of moves with dense groups | Mark all VMs that conflict with one, once it has been tested on many hosts | 351 to 222 ms of work units, but only 1.37 to 1.23 s of CPU. Not kept: it mostly changed the accounting |

## What stands in the way

A result in 30 s is out of reach: round 1 starts after 8.5 s, the end takes 8 s, and the first round on cold workers takes 10 s for 3 s of work. That is 17 times the limit above for the start. The next design is the reader on columns.

## Six fresh nights

Seed 4417 with 100,000 VMs, 10 workers and a deadline of 180 s, three runs at once on 32 cores, one run each. All are executable and pass `verify --full`. Both proof checks had passed 1.0 to 1.5 s after the last round.

| Night | Hosts | Bound | Gap | Moves | Result after | Largest process |
|---|---|---|---|---|---|---|
| `dedicated-catalog` | 11,994 | 11,994 | 0 | 67,398 | 152 s | 2.0 GiB |
| `cloud-noise` | 15,034 | 14,973 | 0.41% | 35,924 | 116 s | 1.6 GiB |
| `analytics` | 21,276 | 21,236 | 0.19% | 48,660 | 127 s | 2.1 GiB |
| `database-replicas` | 23,659 | 23,478 | 0.77% | 32,987 | 126 s | 2.2 GiB |
| `cloud-noise` on four types | 11,651 | 11,592 | 0.51% | 40,361 | 123 s | 1.5 GiB |
| `analytics` on four types | 17,220 | 17,211 | 0.05% | 23,991 | 129 s | 1.7 GiB |

The search for hosts had only 81 to 85 s of each run. The reserve takes about 30 s, of which these outputs needed 5, because it must cover a run without a round for the moves.
