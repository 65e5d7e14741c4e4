# An upgraded master waits beside masters of 0.3.0 if all its runs were deleted

Found by a model that tested [the cluster's identity](directory-of-another-cluster.md), which caused it. It is open.

## How it shows

A follower is down while all of its runs are deleted, and returns with the new release while the other two run 0.3.0. It reports that the directories
"have no run in common", and waits. The other two continue. Starting it with an empty directory ends the wait.

## Cause

Masters of 0.3.0 have no call that names their deleted runs or their log entries, so the directory cannot be told from that of another cluster.

| Rejected | Why |
|---|---|
| Accept the directory | That of another cluster would again replace all runs |
| Replace its log, as for a directory without packs | The master would then delete the packs, which may be another cluster's |
| Move its log and its packs aside | A directory that was mounted by mistake would silently become this cluster's, and its own cluster would lose a disk |
| Ask the leader whether it has deleted a run | Only `SubmitRun` of 0.3.0 reads the deleted ids, and it creates the run if the answer is no |
| Read the entries that the leader sends during a readmission | It sends them only to a master that vouches for its term, and then relies on that to confirm reads |

## Test

`ReplicaLimitTest.upgradedMasterRejoinsAnEarlierReleaseAfterItsRunsWereDeleted`, an expected failure.
