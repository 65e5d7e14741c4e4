# A damaged vote file stopped a single master

Found by a model that tested the store.

## How it showed

With a zeroed, truncated or missing `raft-meta`, a single master refused to start, although its log was intact. The manual had no remedy.

## Cause

Only an [empty file](empty-vote-file.md) was rebuilt.

## Fix

A single master rebuilds the file whenever it lacks the term of the last entry. No other master knows its votes, and it has acted only in terms that its log holds.

## Tests

`LogFaultTest.singleMasterRebuildsADamagedVoteFile`.
