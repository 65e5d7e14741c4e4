# Two copies elected no leader during an exclusion

Found by a model that ran the whole suite beside another, under a load of 85.

## How it showed

Once, `RestoredCopyTest.copyErasesNoCommitWhileTheThirdMasterIsExcluded` waited a minute for a leader in `runTrialCluster`, which starts copies of two directories several times. It passed in 60 further runs, 20 at once on six cores.

## Cause

That run left no status of the masters. Reading gave two races in [the rules for replaced masters](../replaced-masters.md), and each gives this symptom when a test forces it. Which one it was is unknown.

- A copy took its bounds, and only then stored its witnesses, from a second reading of the probes. It could vote meanwhile, so that the other copy confirmed its directory. After a stop or a failed probe in between,
  it was a single copy without witnesses, and waited for the excluded master.
- A follower confirms a new directory only once a probe has found a confirmed one. A copy from before that named no original, so it counted as a new directory, and neither master started.

## Fix

The witnesses are the replies that give the bounds, and are stored before the bounds take effect. A copy of an unconfirmed directory takes its original's id from the stored witnesses.
A new directory or a copy thus joins one `fsync` later. The waits of the tests now report the status of each master when they time out.

## Tests

`RestoredCopyTest.copyTakesNoPartBeforeItHasStoredItsWitnesses` and `copyOfAnUnconfirmedDirectoryStartsBesideAnotherCopy`.
