# A directory of a restored copy erased runs while another master was excluded or behind

Left open by the fix for [a directory of a restored copy](directory-of-a-restored-copy.md), which a model found that tested the cluster's identity.

## How it showed

Master 2 was excluded, and masters 0 and 1 stored a run. Master 1 then started with the directory of a trial cluster that had been started from a backup.
It had the higher term, was elected, and master 0 removed the run.

## Cause

Only entries that both other masters held counted against a log. Ratis forgets at a restart which entries are committed, so those of master 0 alone looked
like an uncommitted tail.

## Fix

Each master keeps a `TermHistory`: for each of the last 10,000 terms, the random id of its writer and the indexes that it knows to be committed. Snapshots hold it, and the
file `committed` holds the last applied entry. Every probe compares two histories. They conflict if a term has two writers, or if a committed entry of a
lower term does not precede one of a higher term. A master ignores the log of a peer with such a conflict, and sends it no Raft request. One that conflicts with both others counts as a lost disk. Otherwise both wait.

| Rejected | Why |
|---|---|
| A new id when the addresses change | A copy can have the same addresses, and an original can move |
| A new id at each start of all masters | An old disk has an earlier id, so a list is needed. A backup of a running cluster also needs the index at which the id changed. That list is the history of terms |
| Continue with the original | With the names "copy" and "original" exchanged, the three directories are the same |

### Argument

1. Each record is a fact that never changes within one cluster: a term has one leader, and committed entries form one sequence whose terms do not decrease.
   An old disk, a snapshot of an earlier release and a lost `committed` only know fewer facts. So masters of one cluster never conflict, and behave as before.
2. A conflict with one peer only withholds its log and the requests to it, as a partition does.
3. With at most one wrong disk, a master that conflicts with both others has it. Counting that disk as empty is covered by the argument in docs/durability.md.
4. A starting master gets its bounds only from probes that carried its history. So it takes no part before it has been compared with every member of its quorum.

## What stays open

In each row the masters that answer have the same files in both histories, and the second must recover by itself.

| With a copy | Within one cluster |
|---|---|
| The only master with the later commits is down, and the copy had excluded it | That master is excluded and lost, and the third returns with an old disk |
| That master stopped before it recorded any commit after the backup | It returns with an old disk that ends in uncommitted entries |

In the first case the other two continue the copy, and the master that returns waits with its runs intact. In the second the runs are lost. A master records a commit when it applies it,
which a follower does within a heartbeat. The file is synced only for a new term, so a power loss can undo the last seconds.

## Tests

`RestoredCopyTest`, `TermHistoryTest`, and two expected failures in `ReplicaLimitTest`: `restoredCopyDoesNotTakeOverWhileTheOnlyCurrentMasterIsDown` and
`restoredCopyErasesNoRunOfAMasterThatCrashedBeforeItRecordedTheCommit`.

## Cost

Each of three masters overwrites a small file per log entry, with one `fsync` per term. Snapshots grow by about 30 bytes per term, and probes by about 30 bytes.
