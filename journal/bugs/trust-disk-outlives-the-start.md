# `--trust-disk` also trusted each log that the process loaded later

Found by reading, by a model that tested the quorum. It was reproduced with three masters in one process.

## How it showed

A master that had been started with `--trust-disk` acknowledged a commit, and later reloaded a log that lacked it, as a partly restored one does. With the leader cut off, it and a
lagging master elected a leader without that commit.

## Cause

Each load read the option, and set bounds that demand nothing.

## Fix

The option makes the term and the last entry of the first loaded log the bounds of the process, unless that log is empty. Later loads [inherit them](reload-waits-for-a-lost-master.md), with all that
the master has acknowledged since. These bounds are never lower than the earlier ones, so they admit no further vote or leader.

## Test

`LogReloadTest.logThatLosesACommitInAReloadFormsNoQuorumWithOneThatMissedIt`.
