# A directory of a cluster that was started from a backup replaced the original's runs

Found by a model that tested [the cluster's identity](directory-of-another-cluster.md).

## How it showed

A trial cluster was started from copies of the data directories, and reached a higher term. When one of its directories started in the original cluster, it was
elected, and an acknowledged run was erased.

## Cause

A copy keeps the id, and equal ids counted as one history.

## Fix

A starting master compares its log with the others' before it takes part, and they ignore it until then. Only what both others hold counts against it:

| The log | Verdict |
|---|---|
| Has another writer's entry at the same term and index | Another history |
| Has a later term, and lacks an entry of the term in which both others still are | Another history |
| Has a term that neither other has reached, and lacks any entry or run of theirs | All wait |

### Argument

A term has one leader, which writes each index once under a random id. An entry that two masters hold while in its term is in the log of every later leader, since each
later vote of theirs came after it; an old disk shows a state that its master really had. So the first two verdicts never hit a log of this cluster, and counting it as a
lost disk is safe. The third can, with an old disk and an uncommitted entry of an earlier term, so it only waits.

If only one of the other two holds the original's later entries, this comparison cannot tell them from an uncommitted tail. [A later fix](restored-copy-beside-a-lagging-master.md) does.

## Tests

`ClusterIdentityTest.directoryOfAClusterThatWasStartedFromABackupIsRejected` and `LogHistoriesTest`.

## Cost

At its start a master reads the others' logs and run ids, and takes part one probe later.
