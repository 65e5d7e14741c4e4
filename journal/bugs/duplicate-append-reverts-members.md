# A delayed duplicate reverted a follower's members

Found by a model that read the store's code.

## How it showed

A follower received uncommitted entries a second time, after a later entry had excluded a master. It kept that entry in its log, but forgot the exclusion. This was shown with requests to one master, and not on a cluster.

## Cause

Ratis removes each configuration from the first index of a request on, although it truncates no entry for a duplicate.

## Fix

`EntryReceiver` passes such a request on as a heartbeat that follows the request's last entry. The follower already holds that entry durably, since it handles one request at a time.

## Tests

`FollowerRequestTest.delayedDuplicateKeepsALaterConfiguration`.
