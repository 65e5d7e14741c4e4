# The floor of the deadline

## The problem

Reading, round 0 and one output cannot be cut short, so every run with a shorter deadline is late. [The hardware's limit](large-run-ends.md#the-problem) for 100,000 VMs is about 1.5 s at either end.
The floor is lower now, but still about ten times that. `ShortDeadlineTest` is still expected to fail.

The numbers are seconds of CPU of the whole command, from paired runs at the same time on two cores of a machine with two or three times as many busy threads as cores. Wall times on an idle machine were not measured.

## What gained

| Change | Input | Before | After |
|---|---|---|---|
| Indexes instead of scans for each cluster, one object for each VM and host in the replay, a plan's moving VMs derived once, fast paths for plain labels | 100,000 VMs | 48.2 | 42.5 |
| Less inlining for a large input (`FreqInlineSize=50`, `InlineSmallCode=500`, `MaxInlineLevel=6`) | 100,000 VMs | 47 | 38 |
| The same | 20,000 VMs in 100 groups each | 40.3 | 33.6 |

The first change leaves the files byte for byte the same. The optimizing compiler had taken a third of the CPU time, 16 s, and then took 8.
But the kernels that order the moves ran 8% slower, which costs wall time wherever the compiler has its own core. So the launcher has 100, 1000 and 9. In a pair with the values above, those had the same total (45.7 and 45.9) and 17.7 s on the main thread for 19.0.
Their effect on `verify --full` was not measured.

With the values of the table and all other changes of that day, 100,000 VMs went from 53.5 to 28.7 s, partly because their round 0 no longer moves a VM. The 20,000 VMs went from 43.2 to 34.7 s.

## What failed

| Attempt | Result |
|---|---|
| Only the baseline compiler | 31 s for 46, with the same time in the application's threads. But it slows the proofs' kernels |
| Higher thresholds for the optimizing compiler, or directives for it | Worse |
| Another `Tier3BackEdgeThreshold` | No gain |
| `AlwaysTenure`, or another `MaxTenuringThreshold` | No gain |

## What is left

- 2,000 clusters take 35 to 38 s as before. No method stands out, and 35% of the time is in the kernel, for each cluster's own store and files. One store with one transaction for all clusters would remove that part, and changes the stored format.
- 250,000 VMs with spread groups took 72 s on those two cores, 45% of it in completing and trimming a plan of moves. That was before the plans' code changed. They now meet a deadline of 90 s, but with a plan that frees no host.
- The reader and the verifier still work on names, and not on columns of integers.

## Stopped VMs

A night of 6,000 VMs with stopped ones took 21 s, and 12 s with 0.8.0.
The tasks of round 1 that order the moves get a budget that follows their items: 9.0 billion work units for 3,238 moves, against 3.9 billion for 1,185 moves and 2,329 relocations of stopped VMs. That budget was not changed.

## 57 random inputs

[deadline_check.py](scripts/README.md) solved the seeds from 100, 200 and 300 on at f8212ee9: 1,000 to 100,000 VMs, deadlines of 30 to 90 s, and four cores each, which a test suite shared. So a late run is no proof, and the check of 200 inputs on idle cores is still owed.
Every result passed `verify`.

| Runs | Result |
|---|---|
| 47 | On time, with status 0 |
| 1 | On time, with `max_moves_exceeded` |
| 7 | On time, with status 5 and at most 18% of the deadline unused. Five had no search, the smallest with 13,004 VMs and 31 s |
| 1 | Seed 104, 83,161 VMs with all features: 29 s late. Reading, round 0 and one output took 121 s, for a deadline of 85 |
| 1 | **Seed 216, 52,181 VMs in two clusters with all features: 41 s late,** although those steps took 68 s of its 71. The next section has the cause |

## The order of a large plan

Profiles of the late seeds and of three without a search showed [one cause in the output](bugs/large-plan-above-window-is-ordered-many-times.md) and [one in the tasks](bugs/host-selection-sums-all-counts.md).
We had suspected the reserve, but no reserve covers an output that takes longer than the deadline.

These are seconds of CPU for the plan of round 0 of one cluster, without time for a search. Each is one run on a busy machine, and each column includes the changes to its left.

| Seed, moves | Before | One replay for each queue | Interpolation, and one compaction | No relaxation with spread groups, and one repair |
|---|---|---|---|---|
| 209, 12,932 | 6.0 | 3.6 | | 0.9 |
| 115, 28,957 | 14.2 | 4.9 | | |
| 104, 24,544 | 24.6 | | | 7.0 |
| 216, 23,798 | 74.4 | 22.6 | 12.0 | 4.0 |
| 217, 82,909 | Over 229 | | 23.3 | 25.1 |

| Attempt | Result |
|---|---|
| No compaction above twice the window, since it had saved a quarter on small plans | Wrong for large ones, where it saves three quarters: 26,157 s became 7,234. Seed 217 then freed 365 hosts instead of 1,796 |
| No repair in round 0 after the completed placement | Not made. It took 2 to 7 s, but reached its target for 3 of 10 clusters |
| Sorting a host's restarts by precomputed ranks | Kept, with equal results. The sort fell from 4.1 to 0.6 s in two profiles, but that round 0 only from 7.1 to 5.9 s. The rest is cache misses |

Whole runs on four cores of a busy machine, once each:

| Seed, deadline | Before | After |
|---|---|---|
| 104, 85 s | Status 5 after 93 s | Status 0 after 71 s |
| 115, 42 s | No cluster searched, after 37 s | All three searched, but status 5 after 40 s, and one has the result of round 0 |
| 209, 31 s | No search | Searched, but status 5 for its moves, after 28 s |
| 216, 71 s | Status 0 after 112 s | Status 0 after 61 s |
| 217, 45 s | Status 5 after 286 s | Status 5 without a search, after 41 s |
| 220, 44 s | No search | Status 0 after 39 s |

Seed 217 still takes 29 s for one output, because it orders 80,000 moves twice. That time is in cache misses of the replays, so the next step would be demands that are contiguous for each host.
With spread groups and a limit, such short runs deliver little more than the current placement: seed 216 frees 8 of 2,964 hosts.

Three nights of 1,000 VMs with `--max-rounds 1` had the same hosts and moves as before, and work units within 0.2%. Their wall times were 3.7 to 6.8 s before and 4.2 to 6.1 s after, in three alternating runs each.

## 34 further inputs

The seeds 400 to 433 ran with `--min-vms 8000`, the first nine at 7469f6ce and the others at 0dcf3ea4. They had four cores of a machine whose load was two to five times its cores, so the check on idle cores is still owed.
All 34 were on time and passed `verify`.

| Runs | Result |
|---|---|
| 27 | Status 0 |
| 5 | Status 5 for their moves, with 35,910 to 92,156 VMs |
| 2 | Status 5 without a search in some cluster: seed 408 with 60,086 VMs and 58 s, and seed 428 with 15,230 VMs and 33 s |

None with status 5 left more than 17% of its time unused. Four of the 34 published a staged result. In seed 408 that was an earlier round, and the other three were not examined.
