# Samples with `(%)` in their header were read as cores

Found by a model that tested the input.

## How it showed

A VM at 25% took 25 cores, and the plan powered on three more hosts.

## Cause

A suffix that is no known unit was dropped from the header.

## Fix

A resource is refused if only some of its demands and capacities are percentages.

## Tests

`HostNumbersTest.percentagesBesideAmountsAreRefused`.
