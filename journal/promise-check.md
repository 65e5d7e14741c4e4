# Independent check of the promises

Every check on this page was run by a model, not by a person. Each time, the model had written none of the code, and drove the
real commands with its own scripts, without the project's fault harness.

The first check ran on one machine, on 15 shared cores at a load average of 40 to 65. The code changed meanwhile, so it
covers four builds, from 48337cb to db0b31e.

## Promises

| Source | Promise |
|---|---|
| README 1 | Every placement is feasible, and never gets worse |
| README 2 | Optimality is claimed only when every subtree is accounted for |
| README 3 | Duplicate attempts change no answer, node count or bound |
| README 4 | A killed run resumes from its last committed round |
| README 5 | The best placement and its proven gap are on disk by the deadline |
| commands.md | Equal input, options and seed give equal rounds, until one is cut short or shortened. The exit statuses, files and fields are as listed. A directory is locked, and never overwritten |
| operations.md | No announced round is lost. A master with an old, empty or damaged disk catches up first. A run needs no client |
| commands.md, operations.md | Run data is owner-only, and no VM name reaches a log |
| input.md | Bad input gets exit status 2 and a message with the file, row and value |

## Method and counts

For every result, a separate checker read the original input and checked capacities, groups, the host count, the gap, the
hashes, consecutive and monotonic rounds, any known optimum, file modes and logs. It then ran `verify`, mostly with `--full`.
Subtree coverage was checked only by `verify`.

| Experiment | Count | Violations |
|---|---|---|
| Three masters, four workers and four runs, twice. Leader killed, paused or emptied; packs flipped or truncated; log flipped; all masters killed; an old disk restored, also with only a stale peer reachable | 18 master faults, 56 worker faults, 10 client kills; 343 announced rounds compared with a later `fetch`; 98 `list` replies checked for regressions | None. The two stale masters elected no leader |
| Damaged Raft metadata and log segments, deleted packs, an outage across the deadline, the leader lost during submission, 5 s before the deadline, and permanently | 10 faults | None |
| `state_digest` of those first cluster runs, with mixed JDKs, against clean local runs | 231 rounds of 6 runs | None |
| A clean local run against JDK 25, `-XX:UseAVX=2`, `-XX:MaxVectorSize=16`, and duplicate attempts with kills, pauses, Ctrl-C and `resume` | 460 rounds of 5 instances, with reduced budgets; pricing trees and packing trees | None |
| 7 to 12 VMs with conflicts and capacities up to 2^63 - 1 against brute force, half without heuristics | 114 runs, 33 of them closed in round 0 | None |
| Unusual inputs (one VM, zero demands, 1 to 1,000 resources, 20,000 VMs, large groups, 1 and 400 workers) and 10 Hard28 files | 57 runs | Finding 3 |
| `resume` of a damaged output directory | 10 kinds of damage | Finding 1 |

## Findings

| | Finding | State |
|---|---|---|
| 1 | With the last entries of `store/log` deleted, a local `resume` read a shorter log and replaced a result of 211 hosts by round 0's 246, with exit status 0 | Fixed by ce339f8 and checked again: exit status 1, and the result is kept |
| 2 | The first example in operations.md gives `--cluster` one address of three. If that master is a follower, `solve` waits until its deadline and exits with status 1, although the cluster is healthy | Fixed, and checked again at 04a222a with each of the three addresses |
| 3 | Five results were late at a load average near 65: 29.4 s of 15 s (20,000 VMs x 50 resources), 12.1 s and 10.2 s of 10 s, 3.2 s of 3 s, and 3.1 s of 1 s. Start-up and round 0 cannot be interrupted | All five were on time at db0b31e, after ed6f486 bounded first fit. The load was also lower, so the cause is not isolated |
| 4 | `./run-tests` failed in a fresh clone of ed6f486 on a missing import in `system-tests`; the other 17 modules passed | Fixed: the 129 system tests pass at c32e714 |
| 5 | `ROUNDPACK_JAVA_OPTIONS` does not reach local workers, so the vector width runs also set `JAVA_TOOL_OPTIONS` | Documented in commands.md |
| 6 | batch-framework.md links to scaling.md, which does not exist | Open at c32e714 |

Not violations:

- At the highest load, 20 of 35 runs with short deadlines completed no task, even on 5 VMs. Each reported
  `deadline_without_search`.
- A master's `lock` and Ratis's files have default modes, inside owner-only directories.

## Not covered

Separate machines, one-way partitions, power loss, full or slow disks, clock skew, authentication, metrics and Slurm. A paused
process stood in for a partition. Five of the eight concurrent runs were proven optimal within 30 s, so most faults hit only
one or two active runs. The records do not show which heuristic tasks ran, so dives were not confirmed separately.

## Repeat at 7be9a97

A second model repeated the fault and digest experiments on 8 cores of one machine, at a
load average of up to about 39. The instances now include four that stay open: `new_class1_1000_5_01`, `uniform-bind5-k04`,
`class6_250_5_1` and `measured-bind5-k05`.

| Experiment | Count | Violations |
|---|---|---|
| Three masters, four workers and five runs, with the faults of the first experiment above. Four runs stayed active through eight master faults and wrote their results at 265 s of 270 s. The ninth fault preceded `fetch` | 9 master faults, 41 worker faults, 20 client kills; 289 announced rounds compared with `fetch`; 45 `list` replies; `verify --full` of all five runs | None |
| `state_digest` of those four runs against clean local runs, up to the first round cut short or shortened | 275 rounds | None |
| A clean local run against JDK 25, the two vector widths, and duplicate attempts with kills, pauses, Ctrl-C and `resume`. The four instances and `Hard28_BPP359`, 17 to 30 rounds each, the first three with default budgets | 452 rounds of 20 runs, counting round 0 | None |

`-Xlog:class+load` shows that all 25 local runs of the last row loaded `BacktrackingDive`, `StagedDive` and `BeamDive`. This is
indirect evidence that the dives ran, and gives no count of dive tasks. The other experiments were not repeated.
Finding 6 is fixed by 7ae6c78.

### The model's check of the test changes in 8df52a6

The tests are less strict than before, and the commit message mentions none of these changes:

- The deadline of `reportsThatNoSearchRanByTheDeadlineIfEveryWorkerHangs` rose from 10 to 15 s, and that of
  `anAttachedClientMeetsTheDeadlineWhileTheClusterHangs` from 15 to 25 s. Both inject the same fault and still allow no
  lateness. But they accept a slower start-up, and the longer deadline raises the local test's minimum reserve for writing
  the result by about half.
- `aRunOutlivesItsClientsMachineAndLeaksNoName` required `roundpack_driver_starts_total` to be 1. It now accepts any value, so
  it no longer detects a needless driver restart.

With all three changes reverted, the tests passed at 7be9a97 in one run, concurrently with the experiments above.

## Check of the faults found in 0.1.0, at 106e044, f5f4f1b and a534687

A third model reproduced the faults that were reported against 0.1.0, and put the count trees, the pool tree, the migration
phase and the overlapped commit under faults. It used loopback on one shared machine of 32 cores, at a load average of 30 to
90. The counts are those of the last pass, at a534687, which took 568 s.

Beyond the promises above, it checked these:

| Source | Promise |
|---|---|
| durability.md | Two masters continue and restart without the third. An old or empty disk loses no commit. Without a cluster the client returns round 0 |
| operations.md | Full disks are reported and end no run before its deadline. A run that exhausts memory fails alone. A worker without heap exits with status 3. An input that cannot be stored is refused at once |
| planning.md | The moves can be executed in their order, and the migration phase is deterministic and resumable |
| input.md | An input with two readings is refused with the option that settles it |
| commands.md | A later build opens and resumes the runs of 0.1.0 |

The scripts record every command, signal and reply. Their own checker reads the original input, checks the placement and the
rounds, and replays the moves. That covers 66 results, and `verify` then checked each, 60 of them with `--full`. As a control, the
input and false-bound checks ran against 0.1.0: 41 failed, among them the bound of 89 where 87 hosts suffice.

| Experiment | Count | Findings |
|---|---|---|
| Seven runs (two each with count trees, pool trees and migrations, and one of 250 rounds of 20 ms), clean and then under faults. Locally: duplicate attempts, worker kills, and SIGKILL within 30 ms of an announced round, then `resume`. On three masters: the leader killed, paused or emptied, or all masters killed, just after a round | 32 client kills; on the cluster 11 worker kills and 11 master faults. 590 rounds have the clean run's `state_digest`, nodes, tasks and work units, and the placements and plans are byte-identical | None |
| One master lost or full, and each of the others restarted. An old disk beside a current one; an old or empty disk beside the excluded master; an old disk whose configuration excludes the newest master | 4 restarts and 4 disk faults under an open run. No confirmed run or announced round was lost, and no leader was elected without the newest disk | None |
| 100 MiB and 0 bytes free on all masters, on tmpfs | 2 | 6 |
| No cluster; a paused master at the deadline; `resume` during and after the outage | 9 | None |
| The 31 misread or refused files, five placeholders, the RVTools export, and several clusters under SIGKILL and SIGTERM | 40 | 3, 7 |
| The two false-bound inputs, one with three shortened resumes | 4 | None |
| Forged plan files and counts | 13 | 5 |
| Deadlines of 5 to 20 s with current hosts, at 2,000 and 20,000 VMs | 4 | 1, 10 |
| 20,000 VMs in 100 to 210 groups each, locally and on masters with 1 GiB, also four runs at once beside a small one | No master exited. One of the four runs failed alone. The local peak was 3.0 GiB, and 3.7 GiB at f5f4f1b | 2, 8 |
| Workers without heap, with another collector, that cannot start, and under `mvn exec:java` | 9 | 9 |
| Output directories of 0.1.0, and its three masters' data with one finished and two open runs | 8 and 3 | 3, 4 |

The checks of findings 1, 2, 6, 8 and 10 were repeated at 83cc757.

| | Finding | State |
|---|---|---|
| 1 | **A missed deadline.** With 20,000 VMs and current hosts, `result.json` appeared at 15.7 to 16.0 s of 15 s in three of three runs, and just after 20 s of 20 s. 106e044 took 10.7 and 10.9 s at the same moment, so the load is not the cause. The client spent about 5 s in `MigrationProblem.computeFallback` after a last migration round that was cut short | Open: 15.1 s of 15 s. New since f5f4f1b |
| 2 | With 20,000 VMs in 100 groups each, no task completes in 60 s, nor in 30 s with 160 groups. The opening round took 215 s for 5.6e9 work units per task, and every stack sample was in the root LP. A task that is cut short delivers no placement | 63d69a7 makes the first optimal in 21 s. The second still completes no task, and stops after 22 s |
| 3 | `verify --input` rejected every `.vbp` run | Fixed by f5f4f1b, and checked again |
| 4 | A run that 0.1.0 had started got no migration phase: 74 moves, where either build alone needed 52 to 55 | Fixed by 2a1b1ac, and checked again |
| 5 | `verify` accepted a false `headroom_moves` | Fixed, and checked again |
| 6 | While a client is attached, `status DIR` says `running` and does not name the full disks | Fixed by 2463a16, and checked again |
| 7 | A `solve` of several clusters that is killed between its first `run.pb` and `clusters.json` leaves a directory that both `resume` and `solve` refuse | The later 32ba476 names a remedy; not checked |
| 8 | A client that runs out of heap while it reads the input prints a stack trace | Fixed by afa1ebf, and checked again |
| 9 | Workers that run out of Metaspace are restarted with larger heaps, and the run's error blames the heap | Addressed by the later 8752da2; not checked |
| 10 | A 5 s deadline was missed at 20,000 VMs in two of three passes (4.8, 5.3 and 6.9 s). At 2,000 VMs, one of seven runs completed no task in 5 s | Both passed in the repeat. Not separated from the load |

The scripts had faults of their own. With `--max-budget 1500ms` the pool run never branched, which only the assertion on its
task kinds revealed. The first inputs with many groups exceeded the limit of 1,000 characters for a cell, so two refusals passed for
the wrong reason, and a search for "Metaspace" matched the JVM's echo of its options. All three were corrected. The separate
Metaspace check of finding 9, and the corrected check of a start failure, ran after the last pass began.

Not covered: separate machines, partitions, power loss, slow disks, clock skew, Slurm, `.xlsx`, `--retention`, the bind address,
a rolling upgrade, and a second master that stops before the first is excluded. The script never saw a report fail for lack of heap:
the client failed earlier or not at all. The bounds and the subtree coverage rest on `verify --full` and on one planted optimum.

## Repeat at 669681c

A further model ran the same scripts unchanged, at a load of 5 to 23: 438 of 439 checks passed, with 34 client kills, 10 worker kills and
10 leader faults, and all 592 compared rounds equal to the clean runs. The failure is finding 7, whose remedy works. Findings 1, 2, 9 and 10
pass on their inputs.

It then added heavier inputs of 20,000 VMs with current hosts, and **missed deadlines** again. No placement, plan or bound was wrong.

| Input | Deadline | At 669681c | After the fix, measured by its author |
|---|---|---|---|
| 20 resources | 15 s | 3 of 9 late, by up to 1.6 s | 0 of 6 late; at most 12.0 s |
| 20 groups per VM | 8 s | 8.2 s | 7.8 s |
| 20 resources | 5 s | 6.2 to 7.8 s | 6.3 s |
| 20 groups per VM | 5 s | 7.6 to 10.4 s | 8.4 s |

The reserve for the output grew with the VMs but not with their demands and groups. The report summed each resource 144 times. And a `solve` that
was just late received the allowance that is meant for a later `fetch`. All three are fixed. The 5 s deadlines are shorter than input, round 0
and output together, which commands.md now says. The standard scripts then passed 439 of 440 checks at 666d999, again all but finding 7.

The runs with many groups now end optimal, so this check no longer exercises a run that exhausts a master's memory. `check_run.py` accepts a false
`migrations_lower_bound` and `temporary_hosts`, which `verify` rejects.

## Check under a provider's load, at e84c01e2, d87af9d9 and e0472748

This is a model's check. The model had written none of the code before the first pass. It then fixed findings 1, 2 and 4 itself, so
the later passes are not independent for those four commits.

Beyond the promises above, it checked these:

| Source | Promise |
|---|---|
| operations.md | Overload fails no run. A queued run says so in `status`, and ends by its deadline with at least the initial placement |
| commands.md | The exit status follows `outcome`, and 0 means executable. A `--detach` that exits with 0 has stored the run. `fetch` writes the best result so far, as does Ctrl-C |
| durability.md | No confirmed submission or announced round is lost. Two live masters elect a leader. Masters' data of 0.1.0 and 0.2.0 opens |
| commands.md | Digests equal those of a fault-free run, up to the first round that is cut short or shortened |

### Method

Separate virtual machines: three masters of 4 cores, 32 worker cores in 12 processes, and two clients of 8 cores. Every 25 or 30 s,
`bench/many-sites` submitted 170 of midnight's nights with a deadline of 90 s, 320 easy nights with 60 s and 40 with 8 s. That is more
than the workers can solve, so the leader held 170 to 1,000 queued runs at the faults. The clients' JVMs had no optimizing compiler, like
`solve`. Beside them ran one open night, and loops of `solve`, `--detach`, `status`, `fetch`, `cancel`, `resume`, `list`, SIGKILL and, from the second
pass on, Ctrl-C.

The faults: the leader killed, paused for 12 s, without power, returning with an empty and with an old disk, and cut off for 13 s in both
directions and in each one; a follower paused for 7 s and then the leader killed; the leader killed with 3 of 32 slots; and all masters without power.
The second pass had only the kill, the pause and the paused follower.

The scripts record every command and reply. Each result was checked against the original input by the model's own code, by `check_run.py` and by `verify`.
Each confirmed run was then fetched into a new directory, and its rounds compared with those that the client had received. The reference
digests come from the same build and `--workers`: on the same cluster before the first fault, and locally for the open night.

| | e84c01e2 | d87af9d9 | e0472748 |
|---|---|---|---|
| Faults of masters | 11 | 3 | 11 |
| Results checked; of these with `verify --full` | 8,028; 168 | 3,691; 168 | 9,642; 168 |
| Failed checks of a placement, plan or bound | 0 | 0 | 0 |
| Confirmed submissions; lost ones | 7,976; 0 | 3,691; 0 | 9,058; 0 |
| Rounds compared with `fetch`; lost commits | 17,653; 0 | 8,104; 0 | 18,280; 0 |
| Digests compared, counting round 0; unequal ones | 15,966; 0 | 6,658; 0 | 17,070; 1 |
| Of these, later rounds of the open night | 119 | Not compared | 56 |
| Late results | 5 | 1 | 1 |

Three masters of each release stored four finished runs, a cancelled one and an open one, and were killed. e84c01e2 and e0472748 opened their data with
all rounds, continued both unfinished runs and verified all twelve. For a run of 0.1.0, `fetch` now writes another placement on the same number of hosts.

### Findings

| | Finding | State |
|---|---|---|
| 1 | **A missed deadline.** A night of 10,000 VMs was 1.3 to 3.4 s late in 5 of 7 submissions. No migration round had finished, so the client computed the fallback plan. Its work budget assumed 10 ns per unit, and the busy client needed about 40 | b1be5195 adds a timeout, which alone left 1 of 4 late by 0.5 s. 127f6180 adds slack to the reserve. At e0472748 all 9 were on time, the closest by 0.25 s |
| 2 | `fetch` of a run that is queued, or was cancelled in the queue, failed with "holds no committed round" | Fixed by c145336c: it writes the initial placement, with exit status 5 or 6 |
| 3 | The late result of finding 1 was executable, but had 9,741 moves and 73 temporary hosts, where a local run of 22 s found 122 moves. Only a warning says that the migration phase did not run | Open. No promise limits the moves |
| 4 | **A master with an empty or old disk did not catch up under load**, in both full passes, until the leader changed. Its log passed through a past exclusion and was replaced for its "obsolete members" during the readmission. The leader then had no appender for it, and waited in `setMembers` | b82cefe9 keeps the log while a peer leads. With that change on e0472748, under the same load, an empty disk caught up in 27 s and an old one in 9 s; those results were not audited. **Open:** that wait has no timeout, so a readmission that fails for another reason may stall in the same way |
| 5 | **An unequal digest** in a round that is marked neither `cut_short` nor `shortened_for_deadline`. After an outage, the deadline ended the search of one night early, so its round 2 was a migration round with a whole budget. The result was correct | Open at e0472748. That round has the mark now; no pass covers the change |
| 6 | **A deadline of 8 s was missed by 0.03 s**, without a leader and in a saturated client. The other 1,431 results with `cluster_unreachable` were on time | Open |

Not violations:

- The comparison of files reports runs that Ctrl-C or an outage ended at an optimal round 0, because the reference has a round more. Their digests and their numbers of moves are equal.
- A SIGINT within the first 6 s of a `solve` on a busy client ended 20 of them with status 130, before they had created their directories.
- A few results lack the cluster's last round, which committed after the client's cutoff or during an outage. `fetch` returned it.
- In the first pass one master refused to start after its power loss, with an empty `format` file. The script had restored its old disk
  without `fsync`. The remedy in durability.md worked.
- Because of finding 4, the second disk fault of both full passes hit while the first disk was still being restored, which is beyond the failure model.
  At e0472748 the cluster then had no leader for 76 s, and named the remedy of durability.md, which lost nothing. Commands failed with that cause
  meanwhile, and one `status` at the end of the outage showed a run as `running` after its deadline.
- Two results have the `stop_reason` `optimal` and the outcome `not_searched`: the client's fallback had reached the bound, and round 0 had not.

Not covered: commits after e0472748, more than 32 worker cores, slow or full disks, clock skew, Slurm, several clusters in one command, and a rolling upgrade.

## Check of 0.3.0, at 3a6acc59

This is a model's check. The model wrote none of the code and fixed nothing. It reused the scripts of the previous check, and added a replay of every step of
the moves against the original input, which rejected all 28 forged plans and placements of a control. It checked the promises above and these:

| Source | Promise |
|---|---|
| durability.md | An excluded master that returns with an old or empty disk catches up and is readmitted. A wrong wall clock moves no deadline |
| commands.md | `resume` refuses a deleted run, also without the file `submitted`. `result.json` is written after the files that it describes |
| batch-framework.md | The wait for slots cuts no round short |

### Method and counts

Separate virtual machines with AMD EPYC cores: three masters of 4 cores, nine workers of 8 cores, two clients of 8 cores, and a third client that
repeatedly lost power. Each phase ran once. Every night was planned for 72 workers.

1. A random 144 of midnight's 2,000 nights, two for each worker core, submitted within 10 s with a deadline of 5 minutes, beside one open night. No fault; the
   two runs that were left after 80 s were cancelled. These are the reference digests.
2. The same, and after 8 s the leader and one worker lost power. The leader then held 26 runs. It returned 39 s later.
3. From 96 s after that start, for 175 s: about 22 nights per second with deadlines of 8 to 50 s, and loops of `solve`, `--detach`, `fetch`, `cancel`, `delete`, `resume`,
   `list` and SIGKILL. The leader was killed twice, and returned after its exclusion with an old and with an empty disk. Two masters' clocks were then set an hour
   ahead. Three partitions of 12 s followed: a follower, the leader in one direction, and the leader with a client and two workers. Last, all masters lost power, one with the wrong clock,
   and the first leader after that was killed as soon as it reported its role.
4. Phase 3 left the leader with at most 227 runs, and 32 during the disk faults, which is too few for finding 4 above. So both disk faults were repeated with 32 nights per second on 6
   slots, a deadline of 30 s and up to 800 queued runs. Meanwhile the third client rewrote the results of an open run with `fetch`.

| | Phase 1 | Phase 2 |
|---|---|---|
| The 123 ordinary nights, all proven: p50, p99, maximum | 2.1, 18.4, 34.2 s | 1.5, 16.6, 31.6 s |
| Their moves; 0.2.0 has 2,448 | 2,244 | 2,244 |
| Their worker-seconds; 0.2.0 has 1,012 | 848 | 525 |
| All 144 nights: proven; worker-seconds | 143; 2,238 | 143; 3,594 |
| Of those, the unproven night of 10,000 VMs | 349, until it was cancelled | 2,277 |

The processes were cold in phase 1 and warm in phase 2, so the columns do not isolate the cost of the fault. The p99 is the second slowest night.

| | Phases 1 to 3 | Phase 4 |
|---|---|---|
| Results checked; of these with `verify --full` | 4,137; 205 | 2,047; 20 |
| Moves replayed | 40,227 | 36,672 |
| Failed checks of a placement, plan or bound | 0 | 0 |
| Confirmed submissions; lost or duplicated ones | 4,114; 0 | 2,047; 0 |
| Rounds compared with `fetch`; lost commits | 8,971; 0 | 4,936; 0 |
| Digests compared; of these after round 0; unequal ones | 8,515; 4,464; 0 | 2,395; 406; 0 |
| Late results | 0 | 0 |
| From the restart with an old and an empty disk to the role `follower` | 7 s, 10 s | 24 s, 19 s |
| Power losses of the client; its results, all whole; directories resumed without error | 7; 1,138; 47 | 5; 58; 2 |

No round of phase 1 was cut short or shortened, and in phase 2 only rounds of the two runs that reached their deadline were. No run ended early under the wrong clocks. All 41 deleted
runs were refused, both at once and after the faults. In phase 4 the second disk fault began about 1 s after the first master had caught up.

On one machine, three masters of 0.2.0 stored four finished runs, a cancelled one and an open one, and were killed. 3a6acc59 opened their data with all rounds, continued
both unfinished runs and verified all six. At ed89d3ad, 23 local runs had their command or their workers killed within 2.5 s of a worker's start. No worker outlived its command by 20 s, and
all digests and plans equalled the clean runs'. `strace` of that build showed an `fsync` of every result file and of the directory before the rename of `result.json`.

### Findings

| | Finding | State |
|---|---|---|
| 1 | At ed89d3ad, `fetch DIR` replaced the placement of a finished 0.2.0 run without current hosts by another one on as many hosts, in which up to 884 of 1,000 VMs differed. The client repeats the balancing, which 070d5920 changed | Fixed by c6d3a114, and checked again. A `fetch` into a new directory still writes the other placement |
| 2 | A healthy master reports the role `failed` for up to 4 s of its start | Open. operations.md advises an alert only if that role stays |

The scripts reported 19 `fetch` commands without a result, because they expected a newer `result.json` where c6d3a114 keeps the stored one.

Not covered: more than 72 worker cores, slow or full disks, Slurm, several clusters in one command, a rolling upgrade, and the data of 0.1.0. The cluster's power loss keeps all
renames once any file is synchronized, so only `strace` checked the order of the directory's `fsync`.

## Check of 0.8.0

This is a model's check. The model had written none of the product. It reviewed and extended `bench/faults`, and recorded histories with it on one shared machine of 32 cores.

### The checker's exemptions

| Exemption | Judgement |
|---|---|
| The outages after a deadline were summed, although they overlap and all last until the next healthy state | Removed. A burst of five faults excused a run for up to five times its length |
| An API request near a restart of its process could be late, and so could its run | Both removed. The reply states when the deadline began |
| A run with any `resume --deadline` could end at any time | Narrowed to a quarter of one of its deadlines |
| Any message with "unreachable", "deleted", "has no run" or "still running" explained a failure | Narrowed. The history must have an overlapping fault, or a `delete` or an unconfirmed submission of that run |
| A command without a new result or without totals could exit with any status | Narrowed to status 1. Otherwise the status must be that of the stored outcome |
| A command that a signal had ended needed no result | Narrowed to SIGKILL, and to a signal before the first round |
| `cancel` may reply `running` if a `resume` overlaps it | Kept: the two are concurrent |
| A followed run may end as `failed` if a `delete` of it had begun | Kept |
| A command that was paused with SIGSTOP may be late | Kept |

The rewrite had also lost the runs without faults, so equal digests were compared only between runs under faults. New are those references, `check_run.py` for every distinct plan, a replay of
plans on mixed hosts against the input's tables, the verdict on the bound on moves, status 0 only after a search, another team's requests, the modes of directories, names in logs, and the audit log.

Copies of two histories got 20 planted violations: a lost probe, a lost run, an older round, a reopened run, a changed digest of a reference, a false bound, a late result, status 0 without a result or without a search, "unreachable" without a fault,
a dropped move of the pool, a restart on the failed host, an exceeded sample, a missing label, a repeated rack, an accepted request of another team, a readable directory, a name in a log, a missing audit line, and a changed digest of the pool's reference.
The checker found 18 at once. **It missed both digests, because the load was wrong:** deadlines of 3 to 40 s had shortened the first round of the references and of most larger nights, so nothing was compared. The references now have a long deadline
and are stopped by a signal, one client solves mixed nights with 60 s, and the report counts the compared rounds of each input. The checker then found both changed digests.

The pool completed no round under faults at first: its client took 16 to 37 s to submit it, the leader changed about every 30 s, and a round needs 15 s on idle workers. It now runs with `--max-budget 1s`.

### Review of changes without a second reader

None gives a wrong answer or loses a commit.

| Change | Judgement |
|---|---|
| Due times and preemption (44003674), admission by size (836cb0fb) | A large run is slowed, but was not starved without faults. Beside ten clients of short nights on six slots, the pool's first round took 56 s instead of 15 s, and 17 attempts for 3 tasks. Nothing limits how often a run with an eight times later deadline is preempted |
| `fetch` of an earlier round (5175385c) | Sound: that round is audited, and a directory never goes back. The manual did not state it, and now does |
| Status 5 (52f78ced, 5da9bdcb, b660f5b7) | Every accepted plan is still replayed, and a new incumbent discards the refinement that would accept it. The weaker meaning of status 0, a safe plan that may move most VMs, is in the manual |
| The cache of `TlsSnapshot` (da71d4cf) | Permissions are checked at every read. The key has each file's inode, change time and size, and is read before the content, so a race can only give newer content |
| The removed `fsync` calls (c4505ac1), permits of proof checks (16b6608a, 2a7159fc) | The calls covered an empty `rounds.jsonl` and the directory `logs`, which every command creates again. Each wait for a permit has a timeout |
| `aNightOnABusyClusterIsExecutable` with 15 s instead of 3 s | As strict, since no task can start in either. By hand, six of six runs with 3 s were executable at b41a6c45 |
| `ExpiredCutoffTest` (88f3de7c) | The assertion is unchanged. Its case with an open run no longer begins with an empty store |
| Later duplicates (b694535c), the leader's monitor (c2ee33db), more driver threads (ab84118d) | No finding |

### Slurm

At b41a6c45, a private Slurm with two CPUs solved 300 VMs on three host types with labels, spread groups, a tolerated failure and eight samples, and a pool of 24,000 VMs. With `--launch-cost 0s`, all 15 and 6 rounds had the digests of local runs.
The moves were byte-identical, and `check_run.py` accepted both. No fault was injected.

### Runs

The load has 17 inputs. Four have mixed hosts with labels, of which two add spread groups and a tolerated failure, and two have eight samples. One is a pool of 24,000 VMs on four host types with current hosts.
`faults` hits up to two masters at once, also of three, so three masters are expected to stop writing. 35306f1d is the frozen code, and 54caf11f adds one later fix of the solver.

| Commit | Scenario, masters | Seed | Minutes | Load average | Faults | Runs | Rounds equal to a reference; of the pool | Late results | Time in intervals above 2.5 s without a write; the longest |
|---|---|---|---|---|---|---|---|---|---|
| b41a6c45 | `faults`, 3 | 8101 | 8 | 35 to 108 | 70 | 497 | 238; 0 | 1 of 442 | 45%; 46 s |
| 6ccb75f3 | `faults`, 5 | 8102 | 8 | 61 to 133 | 73 | 879 | 676; 0 | 2 of 733 | 12.5%; 26 s |
| 41917aad | `changes-with-faults` | 8103 | 5 | 45 to 108 | 6 | 565 | 504; 17 | 1 of 457 | 2.1%; 6.6 s |
| 35306f1d | `faults`, 5 | 8111 | 7 | 9 to 94 | 70 | 857 | 671; 27 | 0 of 700 | 12.5%; 37 s |
| 35306f1d | `faults`, 3 | 8112 | 7 | 29 to 94 | 66 | 619 | 474; 26 | 1 of 522 | 45%; 32 s |
| 35306f1d | `changes-with-faults` | 8113 | 7 | 82 to 123 | 14 | 909 | 862; 18 | 0 of 711 | 5.4%; 12 s |
| 54caf11f | `faults`, 5 | 8114 | 5 | 25 to 121 | 59 | 674 | 487; 32 | 2 of 559 | 0% |

A first attempt with seed 8101 was stopped after a minute, because a generated VM had no second host and its input was rightly refused. The generator now pins such a VM.

### Promises

| Source | Promise | Verdict |
|---|---|---|
| README 1, DESIGN | Every placement and every step is feasible under all rules and samples, and committed rounds never get worse | Held |
| README 2 | Optimality only with every subtree accounted for; no false bound | Held, by the product's proof check, `verify` of 15 or 16 runs per history, and all known plans. `verify --full` did not run |
| README 3, DESIGN | Retries, duplicates and load change no round | Held |
| README 4, durability.md | No acknowledged run or round is lost, also with old or empty disks and changes of the masters. No read is stale, and stops and deletions last | Held |
| README 5 | The result at the deadline has a true gap | Held |
| commands.md | The result is on disk by the deadline | **Violated** in 7 of 4,124 results: finding 1 |
| commands.md | The outcome gives the exit status, and each failure has a real cause | Held for the statuses 0, 1, 5, 6 and 7 |
| durability.md | Five masters stay available through any two failures | Writes always resumed, but once only after 13 s: finding 2 |
| operations.md | A change of the masters fails no request, and an unsafe one is refused or reverted | Held |
| security.md | Another team reaches no run. Directories are private. No log has a VM's name. Each `cancel` and `delete` is audited | Held |
| DESIGN | Rounds on Slurm equal local ones | Held, without faults |
| durability.md, operations.md, security.md | Unsynced writes at a power loss, damaged, slow or full disks, wrong clocks, backups, upgrades, revocation, the other roles, and names in tasks or metrics | Not tested |
| verification.md, DESIGN | A faulty worker's false proof fails. The frontier has a byte limit. Other JDKs and vector widths give equal rounds | Not tested |

### Findings

| | Finding | Judgement |
|---|---|---|
| 1 | Seven results with deadlines of 3 or 6 s were 0.07 to 1.8 s late | All were requested in the first 3 s of the load, by a cold JVM that began several runs at once. During two of them, `schedstat` showed that the clients' threads waited 12 to 17 s for a core, and ran for 4 to 7 s. No later request was late. So both cold code and the machine are causes; an idle machine was not tried |
| 2 | At 6ccb75f3, a healthy cluster of five lost a follower and its leader within 0.2 s. The others needed 13 s and three terms to elect a leader, at a load average of 105 | Open. Two elections with the extended timeout of 5 s would explain it, but the logs do not show that. The other seven intervals above 2.5 s with five masters began with a third master down, cut off or just restarted |
| 3 | Twice, `fetch` of a running run wrote an executable plan with one host more than the last round | Intended, and now in the manual. The checker accepts it only from `fetch`, as `detached` and `executable`, if it equals its own round and a later round has fewer hosts |
| 4 | At 54caf11f, 10 results and 12 statuses had 67 hosts beside a round with 62 | Documented: the plan on 62 needed a temporary host that does not exist. The checker was wrong, and now accepts this only if every row of `trade_offs` with fewer hosts needs such a host |
| 5 | A local night of 300 VMs with all rules ended with status 5 in four of five runs with deadlines of 8 or 15 s, at a load average of 50 to 100 | Open. The only round of the migration phase was cut short without a complete task. It was executable with 30 s. Not separated from the load |

The two exemptions of findings 3 and 4 have had no second reader.
