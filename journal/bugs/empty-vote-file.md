# An election on full disks emptied the files with the votes

Found by a model that tested the masters on full disks. Release 0.3.0 has it too.

## How it showed

Another program kept the disks full, and the leader stopped. After the space was freed, two masters failed with "'term' not found in properties", and the third waited.

## Cause

Ratis renames its temporary file over `raft-meta` even if the write has failed. The term and the vote were lost, and the log counted as damaged.

## Fix

Before one of three masters votes, requests a vote or accepts an entry in a new term, it stores that term in the file `term`, which it overwrites in place.
A start restores an empty `raft-meta` with that term and a vote for no master. So the term never falls, and no second vote is granted in it. A running master
whose file is empty reloads its log, but only while both other masters answer. The first form of this fix always reloaded, and a model that tested it found that
the master then waited for a lost leader instead of voting. A second form also reloaded beside an excluded master, and so interrupted that exclusion.

A single master keeps no such file, and [takes the term from its log](failed-vote-write.md).

## Tests

`LogFaultTest.emptyVoteFilesAreRestored`, `followerWithAnEmptyVoteFileStillVotesWhileTheLeaderIsLost` and `runningFollowerRestoresAnEmptyVoteFile`.

## Cost

One fsync per term and per start on each of three masters.
