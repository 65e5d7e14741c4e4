# A pending append could change a new leader's log

Found by a model that read the store's code.

## How it showed

It was not seen on a cluster. A test shows that a master asked for votes while an earlier leader's request was pending.

## Cause

Ratis checks the term of a request in one thread, and appends its entries in another. The master could win an election in between.

## Fix

A candidate sends no vote request while a leader's request is pending. Ratis rejects later ones by their term.

## Tests

`FollowerRequestTest.noVoteIsRequestedWhileAnAppendIsPending`.
