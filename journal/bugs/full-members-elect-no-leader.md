# Full masters that lacked packs had no leader after a restart

Suspected by a model that read the code, and reproduced in a test.

## How it showed

One master was excluded. The other two were full, each lacked a pack, and both restarted. They elected each other in turn without end, so `delete` could free no space.

## Cause

An elected master that cannot store its missing packs gives way. Here no member could do better, and only a leader readmits the third.

## Fix

If every member reports a full disk, the elected master leads with its complete log. It is then in the state of a running leader that lacks packs: it reports them,
reads them from the others, and fetches them once there is space.

## Test

`DiskFaultTest.fullMembersThatLackPacksAllowReadsAndDeletionAfterARestart`.

## Cost

None.
