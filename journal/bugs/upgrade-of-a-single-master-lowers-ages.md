# The upgrade of a single master takes its idle time off the age of its runs

Found by a model that tested upgrades. [The fix for a fast clock](one-fast-clock-deletes-runs.md) caused it. It is open.

## How it shows

A single master of 0.3.0 is idle for some time, and restarts with the new release. `--retention` and `delete --older-than` then select its runs later by that time. This happens once.

## Cause

Such a log has no uptime and no periodic record of the clock. Ten idle days, and an immediate restart with a wall clock that is ten days ahead, leave the same log and the
same readings of both clocks. Counting the time would delete new runs in the second case, so the runs are kept.

## Test

`UpgradedClockTest`, an expected failure.
