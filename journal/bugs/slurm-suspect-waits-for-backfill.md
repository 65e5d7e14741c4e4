# Slurm: the array that may use a suspect waited behind the one that may not

Found by a model that read the failure of a test in CI.

## How it showed

`SlurmBackendTest.suspectIsUsedAgainIfNoOtherNodeBecomesFree` failed now and then. It took about 60 s whenever it passed, which is its job's time limit, although the suspect is allowed after 30 s.

## Cause

After half of the time limit, a second array was submitted without the exclusion. `squeue` showed the first as pending for `Resources` and the second for `Priority`. Slurm's main scheduler stops at the first job of a partition that lacks resources, so only the backfill pass, every 30 s, started the second.

## Fix

`scontrol update` removes the suspects from the pending arrays, which keep their priority. Cancelling and resubmitting would have lost it on a full cluster. The job is addressed by name, because an id is ambiguous among several clusters.

A speculative attempt on a straggler's node still uses a second array, and can wait for one backfill pass: the first array must keep its exclusion, because that node may hang.

## Tests

The same test, unchanged, now with a private cluster that has no backfill scheduler. It then always fails without the fix.
