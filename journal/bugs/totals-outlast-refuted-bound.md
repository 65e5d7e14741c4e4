# Executable totals outlasted a refuted bound

- **Found by** a model that tested how results are written again, by reading.
- **Symptom.** If one cluster's bound was refuted while another cluster was damaged, the command failed, but the totals still stated `executable` and the bound.
- **Cause.** New totals must not repeat damaged files, and the rollback kept the old ones.
- **Fix.** A command that has refuted a bound and writes no totals deletes their `result.json` and `report.html`.
- **Test.** `FleetFailureTest.noTotalsOutlastARefutedBoundBesideADamagedCluster`.
- **Second case.** After a refutation by a command on one cluster, each `resume` of all failed but kept the totals. It now deletes them too (`noTotalsOutlastABoundThatACommandOnOneClusterHasRefuted`, which failed before).
