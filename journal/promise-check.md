# Independent check of the promises

A reviewer who wrote none of the code drove the real commands with separate scripts, without the project's fault harness.
Everything ran on one machine, on 15 shared cores at a load average of 40 to 65. The code changed during the check, so it
covers four builds, from 48337cb to db0b31e. It must be repeated after the last fix.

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

A second reviewer, who also wrote none of the code, repeated the fault and digest experiments on 8 cores of one machine, at a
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

### Review of the test changes in 8df52a6

The tests are less strict than before, and the commit message mentions none of these changes:

- The deadline of `reportsThatNoSearchRanByTheDeadlineIfEveryWorkerHangs` rose from 10 to 15 s, and that of
  `anAttachedClientMeetsTheDeadlineWhileTheClusterHangs` from 15 to 25 s. Both inject the same fault and still allow no
  lateness. But they accept a slower start-up, and the longer deadline raises the local test's minimum reserve for writing
  the result by about half.
- `aRunOutlivesItsClientsMachineAndLeaksNoName` required `roundpack_driver_starts_total` to be 1. It now accepts any value, so
  it no longer detects a needless driver restart.

With all three changes reverted, the tests passed at 7be9a97 in one run, concurrently with the experiments above.
