# One fast clock deleted new runs

Found by a model that tested the operator's tools. It also noted the case of a single master.

## How it showed

One of three wall clocks was 40 days ahead. After a restart of two masters, `--retention 30d` deleted runs that were a minute old, and an open run ended.

## Cause

The median of two clocks was the later one, and it was added to a skew that had been recorded against the median of three. A single master believed its only clock.

## Fix

The log records one skew per master, so a constant offset cancels out. The cluster clock resumes from the highest estimate that more than half of
the restarting masters reach, and not before the last time in the log. That is the last time and not the highest, since an earlier release's clock could go back.
A log without these skews uses the old one for every master.

A single master has no second wall clock. Within one boot the machine's uptime is its second clock ([uptime-of-another-container.md](uptime-of-another-container.md)). Across a reboot the outage counts for deadlines,
which cost no data, and the log moves each run's time of closing by the same amount. The master answers no call before that entry is applied.
Counting such an outage up to a limit was rejected: any limit deletes runs early under a shorter retention.

## Tests

`ClockFaultTest`.

## Cost

An idle leader writes one entry per 10 minutes. On a single master, the time that its machine is off adds nothing to a run's age, and neither do up
to 10 minutes before. At the upgrade the same holds once for the time since its last run.
