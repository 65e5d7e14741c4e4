# OpenStack: `solve` refused names that are exact in Nova

Found by a model that compared the drivers with the sources of their platforms.

## How it showed

The old record `cmp-a` beside `cmp-a.example.com`, a zone `none`, or the zones `AZ1` and `az1` stopped every night.

## Cause

The checks for hand-written tables apply to an export too.

## Fix

A disconnected host without rows is not compared with others, since no plan uses or counts it. The export gives such a zone an unambiguous name.

## Tests

`CloudTablesTest.namesThatAreExactInNovaAreAccepted`.
