# `resume` of a copy cancelled the original's Slurm array

- **Found by** a model that tested the clients, by reading.
- **Symptom.** The running elements of the original were lost, and its driver had to repeat their tasks.
- **Cause.** A copy has the job directories of the original, whose names are those of the arrays. Its driver took them for those of a killed one.
- **Fix.** Each epoch's file records the directory of its driver. A job that another of those directories still has is deleted in the copy, and not cancelled. A moved directory still cancels its jobs.
- **Test.** `SlurmBackendTest.driverOfACopiedDirectoryCancelsNoJobOfTheOriginal`, with `driverOfAMovedDirectoryCancelsItsAbandonedJob` as its control.
- **Cost.** If the original's driver was killed, only a `resume` of the original cancels its array.
