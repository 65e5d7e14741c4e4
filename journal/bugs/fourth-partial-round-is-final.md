# The fourth partial migration round could not be made up for

- **Found by** a model that read the [first fix](partial-migration-round-is-final.md). Another reproduced it with 0.6.0 on Slurm, by damaging one task's input in every round.
- **Symptom.** The run ended as `optimal` with exit status 5, and so did every `resume`, also without the fault.
- **Cause.** After three repetitions the driver counted a partial round, so it finished a phase that `MigrationPhase` calls incomplete.
- **Fix.** No partial round counts. After ten without a complete one, the run stops as `tasks_failed` with the last error. `resume` then completed the same night with status 0.
- **What remains.** A phase that a release up to 0.6.0 has finished in that way needs a new `solve`. Its run is closed as optimal, which no leader reopens.
  `MigrationPhaseTest.resumeCompletesAPhaseInWhichAnEarlierReleaseCountedPartialRounds` is the expected failure.
- **Rejected.** Calling such a phase complete: a few of hundreds of tasks would make a plan executable.
- **Tests.** `RefinementTest.roundThatLosesATaskIsRepeated` and `taskThatNeverCompletesStopsTheRunAndLeavesTheRefinementToAResume`.
- **Cost.** While a task keeps failing, the phase does not advance to its later rounds. It keeps the results of the other tasks. The code version changes.
