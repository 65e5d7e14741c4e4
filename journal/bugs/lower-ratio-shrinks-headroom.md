# A lowered allocation ratio shrank a headroom that is a quantity

Found by a model that tried to break the conversion of capacities to a lowered overcommit, before its release.

## How it showed

With a ratio of 1.5 and 8 GiB of headroom, a host of 64 GiB took 88 GiB instead of at most 84, after another host's ratio had been lowered to 1.

## Cause

The capacity was converted to the new factor, but the reserved quantity, which also counts with the factor, was not.

## Fix

The converted capacity is lower by the reserve's difference. A raised ratio still understates the capacities.

## Tests

`InventoryConditionsTest.aLowerOvercommitWithAGreaterCapacityKeepsTheHeadroom`. `KnownApplyIssueTest.aHigherOvercommitWithASmallerCapacityAllowsTheSameLoad` is expected to fail.
