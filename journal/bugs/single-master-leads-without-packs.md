# A single master led without its packs

- **Found by** a model that tested the operator's tools.
- **Symptom.** With `packs` missing, as after a failed mount, the master started and reported every run as lost. New segments then took the names of the missing ones, so the directory could not simply be put back.
- **Cause.** The start checked only for packs without a log.
- **Fix.** A single master without any pack reads its catalog from the files, and refuses to start if a run has packs. One that lacks only some still starts, since the other runs are intact.
- **Test.** `DiskFaultTest.singleMasterDoesNotStartWithoutItsPacks` and `singleMasterWhoseRunsAreDeletedStartsWithoutPacks`.
