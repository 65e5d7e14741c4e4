# `resume` returned the result of a deadline that another directory had extended

- **Found by** a model that read the client.
- **Symptom.** Once the later deadline had passed too, `resume` took the stored `deadline` result as final, although the cluster had searched on.
- **Cause.** `RunSetup.openRun` adopted the cluster's deadline, but did not treat it as a new one.
- **Fix.** It does, so the run's rounds and stop are collected.
- **Test.** `ClusterResumeTest.aResultAtAFormerDeadlineIsNotFinalEvenIfTheLaterOneHasPassed`.
- **Cost.** None.
