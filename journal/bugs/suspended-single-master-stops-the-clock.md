# A suspension of a single master moved every deadline

Found by a model that read the store's code.

## How it showed

After its machine had been suspended, a single master continued each run for that much longer than its deadline.

## Cause

The cluster clock and the drivers follow the monotonic clock, which stands still during a suspension.

## Fix

The master treats the time by which both the wall clock and the uptime have outrun the monotonic clock as an outage. The kernel may take both from one hardware clock, so the outage is unconfirmed, like one across a reboot:
the master answers no call that needs the time until the log records it, and it ages no run. The master then restarts its drivers, which read their deadlines again.

## What stayed open

One of three masters does not do this, since one machine's clock must not end the runs of the others. `SuspendedClockTest` shows a leader of three that nobody replaces, and that `--retention` is still later by the suspended time.

## Tests

`ClockFaultTest.suspensionOfASingleMasterCountsForDeadlinesButAgesNoRun` and `SuspensionDetectorTest`.

## Cost

After a suspension, calls wait for about 1 s and the rounds in progress are repeated. A hardware clock that jumps ahead during a suspension now ends open runs, which `resume` continues.
