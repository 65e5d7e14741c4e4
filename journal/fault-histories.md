# Checking five masters and changes against client histories

## Problem

Five masters, changes of the members and certificates had only short runs behind them. The recorder for those was outside the project, its extension was lost, and so were the histories of two findings that nobody had judged.
It is now `bench/faults`. [figures-0.7.0.md](figures-0.7.0.md#overlapping-faults-and-changes) has the main figures.

The checker was rewritten for that. On the 45-minute history it gave the same findings as the earlier one. It also found each of eight defects that were planted in another history: a lost probe, a lost run, an older round, a
reopened run, a deleted run that returns, a changed digest, a wrong exit status and a wrong host count.

## 45 minutes of faults

Seed 7301 ran at 60bb906b, with the earlier recorder extended to five masters, on 32 cores with a load average of 40 to 115. It had 401 faults, of which 390 overlapped another, and 49,716 requests about 4,417 runs. A master
counted as faulty until 4 s after its restart.

**The wrong guess** was that this keeps the faults to two masters. On that machine the median start of a master took 3.9 s, and its catch-up another 5 s. Counted until the catch-up, one master or more was faulty for 86% of the time, two for 45% and three for 11%.

| Intervals without a write | Count | Total | Longest |
|---|---|---|---|
| Above 2.5 s, as in the figure of 37% for three masters | 23 | 227 s, 8.3% | 25.2 s |
| Of those, with three masters faulty at their start | 17 | 210 s | 25.2 s |
| Of those, with at most two | 6 | 17.5 s, 0.6% | 3.9 s |
| Above 1 s, which includes every election | 104 | 359 s, 13.2% | 25.2 s |

The long ones are the documented wait: two masters restart while a third is absent, so neither has three witnesses. They ended 1 to 6 s after the last master's start. Twelve of 5,420 probes failed; a call gives up after 20 s.
Only a faster start of a master would narrow that window.

A second run, of 4 minutes with `bench/faults` and seed 7306, was worse: 21% in five intervals of up to 18 s, at a load average of up to 124. Each began with three or four masters faulty. No probe failed, and nothing was lost. Its
findings were the first and the third of the next table, 10 times and once (0.66 s).

## Findings

| Finding | Count | Judgement |
|---|---|---|
| A result or status has more hosts than its round | 463 | A fault of the solver at that commit, and not of replication. All are of the input with 4,000 VMs, whose plan has 172 or 175 hosts beside an incumbent of 171 |
| A master has exited | 2 | The recorder had killed it, and then failed to delete a directory that the previous fault had deleted |
| A result is 0.05, 0.31 or 1.85 s late | 3 in the four runs with changes | Each had a deadline of 3 s, and was among the first requests of a cold client JVM on the overloaded machine, before any change |
| Earlier: the outcome does not give the exit status | Not seen again | By the notes and the source, a fault of the checker. One cluster's run had been deleted, so there were no totals, and it took the first cluster's result for them |
| Earlier: a run has failed | Not seen again | Probably the same. A client whose run is deleted while it follows it writes `failed`, and the checker knew only an earlier wording of that cause. It now requires a `delete` of that run instead |
| Earlier: `cancel` replied `running` | Not seen again | Correct if a `resume` overlaps it. The checker now exempts that case only |

## Changes of the members

A probe every 0.1 s, at a load average of 60 to 95. Each cell is the range of the longest interval between two acknowledgements.

| Step | Seed 7303, 7 minutes | Seed 7304, 4 minutes, with `--cluster-file` |
|---|---|---|
| The restart of a single master before it grows | 6.2 to 9.0 s | None |
| One to three, and three to five | 0.14 to 0.27 s | 0.17 to 0.25 s |
| Five to three, and three to one | 0.14 to 0.37 s | 0.43 to 0.56 s |
| A follower restarts | 0.13 to 0.16 s | 0.12 to 0.22 s |
| The leader restarts | 0.29 to 0.97 s | 0.32 to 0.57 s |

The handover was not changed, so its 1.9 s in [member-changes.md](member-changes.md) can recur on a machine that is as overloaded as that one.

Seeds 7302 and 7305 ran for 10 minutes each with one fault during every change, and a probe every 0.5 s. No probe failed and nothing was lost. Nine commands were refused and one was reverted, each with a failed or silent master as its reason, and all succeeded
when repeated. The longest interval, 20 s, followed a kill of a master during the growth from one. Two of 29 restarts of the leader had intervals of 1.01 and 1.27 s, of which up to 0.5 s is the wait for the next probe.

## Easy nights per second

Four client processes submitted 4,000 nights within 5 s to `cluster start --workers 8` on 32 quiet cores, alternately with each build. Every night was proven. All processes are cold and share the cores, so this compares the CPU of whole clusters.

| Build | Masters | Nights per second |
|---|---|---|
| 0.7.0 | 3 | 99, 129 and 124 |
| 60bb906b with the checks for a restored first master | 3 | 106, 122 and 117 |
| The same | 5 | 114, 114 and 114.5 |

The host was noisy during the first pair. In the median, three masters reach 94% of 0.7.0 and five reach 92%.
