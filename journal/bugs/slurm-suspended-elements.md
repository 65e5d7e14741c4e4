# Elements that started suspended failed the run

- **Found by** a model that tested the batch framework.
- **Symptom.** Under gang scheduling, `solve` exited with 1 after 21 s: "3 Slurm job arrays ended without starting a task". None had ended.
- **Cause.** `JobMonitor` counted the arrays that it had submitted since the last claim, whatever had become of them.
- **Fix.** `UnusedArrays` leaves out those that were suspended, requeued or preempted, or lost their node. While three wait to continue, it submits no more.
  Waiting for the first one was rejected, because another node may be free.
- **Test.** `SlurmBackendTest.jobWaitsForElementsThatAreSuspendedBeforeTheirFirstClaim`.
- **Cost.** None.
