# Faults still lost a lower `--max-gap`

A model found these when it tested the [order of the changes](max-gap-changes-apply-out-of-order.md) in 0.6.0. Each gave exit status 0 above the last limit.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| `resume --max-gap 0` in an outage, then `fetch --max-gap 100` | The second unsent change replaced the first | A `fetch` sends the lower of both | `ClusterMaxGapTest.aFetchWithAHigherLimitStillSendsAnUnsentLowerOne` |
| An attached `resume` cannot send its limit, and another directory then gives a lower one | It took its own change for the later one until its end | The change counts as delayed once its call has failed | `ClusterMaxGapTest.anAttachedClientWithAnUnsentLimitAdoptsALaterLowerOne` |
| The cluster is lost within 10 s of a new limit | The leader woke no attached client | It ends the run's watches | `ConcurrentCloseTest.aNewLimitOnTheGapEndsTheWatchesOfItsRun` |
| A backup with a full log of 64 changes is restored | The directory took its lost change for a merged one | A log without the directory's last change never raises its limit | `ClusterMaxGapTest.aRestoredBackupRaisesNoLimitAndAcceptsANewOne` |

- **What remains.** A directory that has missed 64 changes cannot order them against its own, so the lower limit applies, even one that it had lifted. Telling them apart needs sequence numbers, which a leader of 0.6.0 does not maintain.
  `ClusterMaxGapTest.aLimitThatAFetchHasLiftedOutlastsAFullLog` is the expected failure.
