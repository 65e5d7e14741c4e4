# Changes of the members

## Problem

The size of a cluster was fixed, a new address needed a restart of every master, and a stopped leader cost an election timeout. Raft can change its members, but its argument assumes that
no disk forgets. An old disk also holds an old configuration, so it may ask the wrong masters for its bounds ([master-recovery.md](master-recovery.md)).
[replication.md](../docs/design/replication.md#changes-of-the-members) has the argument for the chosen design.

## Options

Only one of the rejected ones was built. Each was rejected by a counterexample or by the source of Ratis 3.3.0.

| Question | Option | Verdict |
|---|---|---|
| The step | Two masters at once, so that the size stays odd, as [five-masters.md](five-masters.md) proposed | **Unsafe.** A leader that Ratis elects under an uncommitted joint entry appends only the new side. {A, D, E} of five and {B, C} of three then both commit |
| | One at a time | Chosen. Any two majorities intersect. Two and four masters need their own counts, which follow from one formula |
| The list | The Raft configuration | It lacks an excluded master, and a master needs the list before it has a log |
| | A command in the log, a copy in each directory, and probes that spread it | Chosen. A majority stores it before the configuration changes, so the witnesses of any old list know the next one |
| The copy | A Ratis listener | The change from listener to follower has many special cases, and Ratis knows nothing of packs |
| | Only the staging of Ratis | It promotes a master as soon as it has the log, and the second master would delay every upload while its JVM starts |
| | A learner in the list, and then the staging | Chosen |
| An address | The master announces its new one | A copy of its directory could do the same, and two processes would vote under one id |
| | A new member id | Chosen. The directory can move with it, as an old disk of the new member |
| An empty disk | A new member | It needs a leader, and the empty master is the remedy when there is none |
| Growth from one master | A warning to update its `--cluster` afterwards | Built first. **Loses runs** if the operator does not: with its old disk, that master led alone in a partition, and dropped its new run when it rejoined. With an empty disk and `--create-cluster` it became a second cluster |
| | A record of the growth outside the data directory | No path is known to survive the loss or restore of that directory |
| | A refusal until its `--cluster` names every new master | Chosen. It costs one restart, so this step misses the target of no pause above 1 s. `cluster start` keeps that option in a file, which `cluster add-master --count` writes first, so it needs no restart |
| | The same refusal, for a `--cluster-file` that the master syncs and reads again | Added later. The file is the operator's configuration, like the option, so the argument is unchanged. It removes a pause of 3 to 9 s |

A single master grows without reloading its log, since a reload costs an election. Its rules for torn writes, terms and suspensions now follow the list. One setting of Ratis is fixed at the start
and is unlimited for a single master: the time for which a leader without a majority does not stand again. It is now replaced by reflection.

## Wrong guesses

**The guard does not see every election.** It filters messages, and Ratis elects a master whose log names only itself without sending one. An old disk of the first master, or an empty one that has
received the first entries again, would have committed entries of its own. Elections are now paused until the log reaches the bounds.

**A log from before a master's addition could not vote.** `MemberChangeSoak` stopped without a leader in 3 of its first 12 seeds. Ratis grants no vote while its configuration lacks the voter or the candidate, and
one of two masters needs that vote. Such a master now votes for a newer log. No commit was lost.

**The copy had no timeout.** A call that a learner never answered blocked the change for good. Each request now has at most 32 MiB and the timeout of a transfer.

## What cannot be had

A single master that returns with its old disk and its old `--cluster`, and that no other master can reach, sees exactly what it saw before the cluster grew. The refusal ensures that the option names the others
at the time of the growth. It cannot stop a restore of the whole machine with its command line, or of the whole directory of `cluster start`, or an operator who takes the others out again.
An old list of two or more masters needs no such rule: it names its own witnesses, and an empty disk creates a cluster only if all of them are empty too.
[restored-first-master.md](restored-first-master.md) limits the effect of that case. For the same reason a cluster that has shrunk to one master waits at its next start if the option still names stopped masters.

## What was not deleted

The review proposed to delete the exclusion, `OriginVerifier` and the histories of terms. A second reading looked for a part of each that member ids and `cluster restore` make needless, and found none.
Each row has a history in which a guarantee of [durability.md](../docs/durability.md) fails without that part. The rows are arguments from the source; the parts were not switched off one by one.

| Part | What fails without it | Why ids and restore do not help | Test |
|---|---|---|---|
| `MasterExclusion` | One of three masters is lost, and another can never restart | `remove-master` does the same, but needs an operator before the second failure | `twoMastersRestartInTurnAndTogetherWithoutTheThird` |
| The provisional configuration | An election during a change leaves {A, B} in a log without the proof | Changes of the members pass through two masters too, and use it | `leaderElectedDuringAnExclusionReadmitsTheMaster` |
| `OriginVerifier`, ids | The log of another cluster is merged into this one | Every cluster has a `master-0` | `directoryOfAnotherClusterWaitsUntilItIsEmptied` |
| `OriginVerifier`, common runs | The same after an upgrade from 0.3.0 or earlier | Those directories have no id, and must still open | `upgradeWaitsWhileOneDirectoryHasNoRunOfTheOthers` |
| The fork term | A copy forms a quorum with an old directory of the original | Copies keep both ids, and moving all directories is documented | `copyDoesNotTakeOverWhileTheOnlyCurrentMasterIsDown` |
| `TermHistory` | The leader of a copy erases commits of the original | The same. It is also what keeps the runs of a [restored first master](restored-first-master.md) | `copyErasesNoCommitOfARunningMasterWhileTheThirdLags` |
| `LogHistories` | The same, for a commit that the master has not recorded as such | `TermHistory` has only known commits, and none from 0.3.0 or earlier | `copyErasesNoCommitOfAMasterThatCrashedBeforeItRecordedTheCommit` |

The last three could go if a quorum of nothing but copies had to run `cluster restore`. That would break a procedure of the 0.7.0 manual, and block-level images of a single master would still need `TermHistory`.

The no-op that posed as a deletion, and the resume and the cancellation without a precondition, are gone. What still names an earlier release reads its stored data.

## Measurements

Masters, workers and clients ran in network namespaces on 32 cores with a load average of 50. Beside the client-history load, one client submitted a run every 0.1 s. A pause is the longest time between two acknowledgements.

| Step | Duration, with the start of the JVMs | Pause |
|---|---|---|
| No change | | 0.20 s |
| One master to three, without the restart that now precedes it | 14.6 s | 0.30 s |
| Three to five | 13.9 s | 0.18 s |
| Five to three, without the leader | 5.2 s | 0.59 s |
| The leader moves to a new address | 16.2 s | 0.43 s |
| A follower restarts, twice | | 0.18 and 0.19 s |
| The leader restarts, six times | | 0.41 to 0.90 s |

None of 2,553 submissions and 4,808 other requests failed for lack of a cluster. The checker had one finding, which is not about replication: it compared the exit status of a `resume` with the outcome of its first cluster,
although the second one's run had been deleted.

A second seed ran while the load average was between 50 and 325. No request failed, but four of its six handovers paused for 1.4 to 1.9 s, and the others for 0.9 s. Additions paused for at most 0.7 s.
The pause is probably longest on a successor that has never led, whose code for submissions is cold. That was not profiled.

With 14 faults during and after six changes, at sizes from one to four, none of 665 acknowledged submissions was lost. The checker had one finding in each of these two runs: a `cancel` that overlapped a `resume`,
and a `resume` that overlapped a `delete`.

One client process submitted 4,000 easy nights at once to three masters on 32 quiet cores. It finished 82, 100 and 95 per second, against 100, 115 and 121 with 0.7.0. The client is the bottleneck, and the comparison includes
every change since that release, so the cause of the difference is not known. Five masters were measured only on the busy machine, once: 31 nights per second and 37 ms of the leader's CPU for each, against 32 and 37 ms with three masters of 0.7.0.

## A leader that restores its packs

`BlockedLeaderTest` once found no leader for 60 s on an overloaded machine. A master that leads while it restores packs ends its term once a peer with the log has been responsive for 2 s without a gap. Responsive meant a reply within
500 ms, and a probe follows 200 ms after the last. With probes that take 700 ms the test failed at the same line. A follower now counts until a probe fails. The suspected reservation of votes cannot block an election,
since each candidacy has a higher term. The search also found that Ratis counts a rejected snapshot chunk as pending for good, after which that follower never stands.
