# Runs of release 0.1.0 aged from their deadline

Suspected by a model that tested the operator's tools, and confirmed by a unit test.

## How it showed

A run that 0.1.0 closed after a long outage counted as stopped since its deadline, so `--retention` deleted it too early. One with a long deadline was kept too long.

## Cause

That release recorded no time of closing, and the deadline stood in for it.

## Fix

Such a run counts as closed at the next reading of the clock in the log, which is never too early. Masters whose snapshots were taken at different entries may choose
different readings. No command depends on that time.

## Test

`RunAgeTest`.

## Cost

A run of 0.1.0 that is already in a snapshot may be kept for a whole retention period after the upgrade.
