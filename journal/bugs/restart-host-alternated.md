# Each night powered off the empty restart host, and powered on an identical one

Found by a model that executed several nights in a row.

## How it showed

With `--tolerate-failures 1` and no change between the nights, `hosts.csv` swapped the two empty hosts every time.

## Cause

The search for restarts knows which hosts hold VMs, but not which are on.

## Fix

`RuleGate` replaces a host that is off and only takes restarts by an unused one that is on, if the exact check passes and it costs no more.

## Test

`CurrentPlacementRunTest.emptyHostThatIsOnTakesTheRestarts`.
