# A suspension ends no run

## Problem

Since [a suspension counts for deadlines](bugs/suspended-single-master-stops-the-clock.md), a hardware clock that jumped ahead while a single master was suspended ended all its open runs. The kernel adds that clock's
difference to both the wall clock and the uptime, so one machine cannot tell a jump from a long suspension.

## Options

| Option | A real suspension | A jump |
|---|---|---|
| Count it (0.7.0) | Deadlines hold | Ends every open run |
| Never count it | Every deadline is late | Harmless |
| Ask workers or clients | Holds only if one runs on another machine, and a machine that suspends usually runs all of them | The same |
| Wait for a correction by NTP | Late by the wait | Ends the runs if no correction comes in time |
| Count it only for the deadlines after it | Every deadline that can still be met holds | Ends no run |

The last one was chosen. A deadline within a real suspension is missed whatever the master does afterwards, and the last round can be fetched as soon as it wakes. So continuing costs only worker time.

## What remains

A jump that is shorter than a run's remaining time shortens the run by that much. The run then ends at its deadline by the only clock that the machine has.

## Tests

`ClockFaultTest.jumpOfTheHardwareClockDuringASuspensionEndsNoRun` and `suspensionOfASingleMasterCountsForDeadlinesButAgesNoRun`.
