# The limit on group memberships was checked too late for spread groups

Found by a model that tested the limits.

## How it showed

One row with a count of 200,000 and 10,000 groups gave no output within a minute.

## Cause

Each copy of the row sorted its own set before the check.

## Fix

The row sorts its sets once, and its copies share them.

## Tests

`GroupLimitTest.copiesOfARowShareTheirSets`.
