# A master that could not open its log verified a restored copy

Found by reading, by a model that tested the quorum. It was reproduced with three masters in one process.

## How it showed

One master started with the directory of a [restored copy](directory-of-a-restored-copy.md), while another could not open its log for a while. Both originals held a later commit,
but neither had a [record](restored-copy-beside-a-lagging-master.md) of it. Once the log was open, the copy was elected, although both other logs contradicted it.

## Cause

A peer with the same id and no log counted as a match for good. That let a master with a damaged log see the logs of starting peers, which it needs before it replaces its own.

## Fix

Such a peer is no evidence. A master that cannot load its log instead counts the logs of unverified peers that have its id.

### Argument

A starting master now treats a peer without a log like one that is down, which admits nothing new. The damaged master uses the unverified logs only to decide on renaming a log
that it cannot load. Its bounds still come from verified peers alone.

## Test

`RestoredCopyTest.masterThatCannotOpenItsLogDoesNotVerifyACopy`. `LogFaultTest.logWithALegacySnapshotAndADamagedListOfMembersIsReplaced` covers the damaged member of a quorum of two.

## Cost

A master of 0.4.0 with a damaged log, whose only live peer restarts with a later release, waits until it is upgraded too.
