# An upgraded leader failed the attached client of 0.8.0

Found by a model that upgraded the leader between a submission and its round 0.

## How it showed

The client exited with 1 and had no result, since it could not read format 4. `resume` with the later release delivered the result.

## Cause

[That format](earlier-leader-continues-a-later-run.md) was chosen by the driver of round 0, whichever release had submitted the run.

## Fix

The spec names the format of its creator, and one of 0.8.0 has none, which means 3. A driver refuses a spec of a later format, so the next release needs no round 0 for that.

## Tests

`ResumeTest.aRunThatAnEarlierReleaseHasSubmittedKeepsTheFormatOfThat`.
