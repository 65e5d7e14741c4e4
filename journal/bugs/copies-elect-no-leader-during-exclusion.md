# Two copies elected no leader during an exclusion

Found by a model that ran the whole suite beside another, under a load of 85.

## How it showed

Once, `RestoredCopyTest.copyErasesNoCommitWhileTheThirdMasterIsExcluded` waited a minute for a leader in `runTrialCluster`, which starts copies of two directories several times. It passed in 60 further runs, 20 at once on six cores.

## Cause

Unknown. Two guesses concern [the rules for replaced masters](../replaced-masters.md), which make such masters wait:

- A directory was copied before it had been confirmed, so its copy counts as new. None was unconfirmed at that point in 147 runs.
- `BoundsFinder` reads the probes again when it records a directory's witnesses. A probe that fails in between would drop the witness, which a restart then needs.

## Fix

None. The test is unchanged.

## Tests

That test, rarely.
