# A higher uptime deleted new runs on a single master

Found by a model that tested the first version of [the majority clock](one-fast-clock-deletes-runs.md). No release had it.

## How it showed

A single master restarted on the same machine in a container whose uptime was 40 days higher. `--retention 30d` deleted a new run, and an open one ended.

## Cause

With an equal boot id the uptime alone measured the outage. Only a lower one was distrusted.

## Fix

The outage is the shorter of those that the uptime and the wall clock show, as with two masters.

## Test

`ClockFaultTest.singleMasterIgnoresAnUptimeThatItsWallClockContradicts`.

## Cost

If the wall clock is set back during an outage, open runs get extra time: at most that outage and 10 minutes.
