# Masters on one machine confirmed its wrong clock

Found by a model that tested the store.

## How it showed

The masters of `cluster start --masters 3` restarted while the machine's clock was 40 days ahead. `delete --older-than 30d` deleted a run that was a minute old.

## Cause

The median counted masters, so three readings of one clock confirmed each other.

## Fix

Probes carry the boot id, and masters with the same one count as one clock. If only one clock remains, the rules of a single master apply. The leader neither serves calls nor passes its clock on until the log records an outage as unconfirmed.

## Tests

`ClockFaultTest.mastersOnOneMachineDoNotConfirmItsWallClock`.

## Cost

One more field in probes, which earlier releases ignore. If all masters share a machine, an outage that includes a reboot, or the upgrade to this release, ages no run.
