# A restore onto machines with correct clocks aged every run

- **Found by** a model that read the code of the restore.
- **Symptom.** Three masters whose clocks were a year behind were restored onto three machines with correct clocks. A run that had just stopped was a year old, so `--retention` would delete it.
- **Cause.** The backup's clock record relates the cluster clock to the old machines' clocks. The new machines agreed on the long outage that followed from it, which confirmed it.
- **Fix.** A restore drops that relation and marks the record, so that the outage after it is unconfirmed on any number of machines. So is the outage of directories that move from one machine to several.
- **Test.** `BackupTest.clocksOfTheOldMachinesAgeNoRestoredRun`, `MovedClusterClockTest`.
- **Cost.** A restored run is kept longer, by the time between the backup and the restore.
