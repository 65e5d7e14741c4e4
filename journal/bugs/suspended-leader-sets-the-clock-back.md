# A suspended leader set the cluster clock back

Found by a model that tested the store.

## How it showed

The leader's machine was suspended for 20 s, and another master took over. When the first one resumed, every deadline moved later by 20 s.

## Cause

A monotonic clock stands still during a suspension. Each master took the cluster clock from any peer that claimed to lead.

## Fix

A master takes it only from a leader whose term is the highest one in any probe.

## Tests

`ClusterClockTest`.
