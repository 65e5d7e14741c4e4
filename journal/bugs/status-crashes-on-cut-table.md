# `status` crashed if a table of one cluster was cut short

Found by a model that tested damaged results.

## How it showed

An empty `placement.csv` in one cluster gave an `ArrayIndexOutOfBoundsException`.

## Cause

The tables were joined without a check of their shape.

## Fix

Such a table counts as damaged, so `status` advises `resume`.

## Tests

`FleetFailureTest.statusAdvisesAResumeForAClusterTableThatIsCutShort`.
