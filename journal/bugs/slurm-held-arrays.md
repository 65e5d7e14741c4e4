# Slurm: three held arrays blocked any further one

Found by a model that ran nights on a private Slurm cluster.

## How it showed

A failing prolog held three arrays, and nothing was submitted until the round's time limit.

## Cause

A held element counted as one that continues by itself.

## Fix

It no longer does.

## Tests

`UnusedArraysTest.heldArraysDoNotBlockAFurtherOne`.
