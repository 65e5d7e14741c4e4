# `verify` and `resume` rejected an unchanged site with a long decimal

Found by a model that solved random inputs with several clusters.

## How it showed

A refused cluster had a host with a disk of 166.666666666666666. Both commands exited with 1. 0.8.0 has the fault too.

## Cause

`clusters.json` was read with doubles, so the host differed from its exact copy in each run.

## Fix

`JsonFields.readFile` keeps decimals exact. The file was always written exactly, so stored sites now verify.

## Tests

`SiteIndexTest`.
