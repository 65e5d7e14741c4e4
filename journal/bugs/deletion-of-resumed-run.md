# `delete --older-than` deleted a run that had just been resumed

- **Found by** a model that reproduced suspected faults.
- **Symptom.** While a `delete --older-than 30s` was paused, a listed run was resumed, committed a round and stopped. It was deleted a second later.
  A listed run that was active again ended the command.
- **Cause.** `delete` and `--retention` selected by age, and then deleted by id.
- **Fix.** `DeleteRunRequest` has the minimum age and the run's count of reopenings. `RunSupervisor.deleteRun` checks both under the run's lock,
  for retention too. A deletion by name sends the count, so a delayed one spares a resumed run. `delete` reports a kept run and continues.
- **Test.** `RepeatedRequestTest.aDeletionKeepsARunThatIsTooYoungOrHasBeenResumed`.
- **Cost.** New optional fields. A client or leader of 0.3.0 or earlier behaves as before.
