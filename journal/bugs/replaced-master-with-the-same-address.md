# A replaced master with the same address is not refused

Found by a model that read [the comparison of addresses](../member-addresses.md).

## How it showed

In a test, the name of the leader was changed to lead to an empty master. The successor did not take its place within a minute. By reading, the leader's calls still reach the others, while the successor gets its bounds and can vote.

## Cause

Masters told two processes of one member apart only by their `--address`.

## Fix

A master accepts the Raft requests of a member only from the directory that last answered its probe, and is no witness for any other. [replaced-masters.md](../replaced-masters.md#one-address-for-two-processes) has what remains.

## Tests

`ReturnedMasterTest.leaderWhoseNameLeadsToItsSuccessorIsRefused` and `successorWaitsWhileItsNameLeadsOneMasterToTheReplacedOne`.
