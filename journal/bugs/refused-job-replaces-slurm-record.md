# A refused Slurm job replaced the record of the run's owner

- **Found by** a model that tested Slurm runs.
- **Symptom.** Two jobs started the same `solve` at once. The one that created the run exited with 2 after a requeue.
- **Cause.** Both found no run and wrote `slurm-job` without a lock, so the last writer need not be the creator.
- **Fix.** A job locks that file from before its check until it has created the run.
- **Test.** `SlurmRunTest.aJobKeepsTheRecordOfOneThatIsCreatingTheRun`.
- **Cost.** None.
