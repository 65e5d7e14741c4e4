# A starting master reported the role `failed`

Found by a model that read the project's records.

## How it showed

For up to 4 s of a normal start, `cluster status` showed a master as `failed`.

## Cause

Every master without a loaded log had that role.

## Fix

One that is loading its log, and has space, is `recovering`.

## Test

`ReadmissionTest.masterThatHasNotLoadedItsLogIsRecovering`.

## Cost

None.
