# A run that its cluster had refused ended as optimal

- **Found by** a model that ran a load with full disks.
- **Symptom.** `solve` and `Run.solve` ended with 0 if round 0 was optimal, and the run was on no master. A load's checker reported such runs as lost.
- **Cause.** `ResultFiles.selectStop` replaced every stop by `optimal` for an optimal plan, also the failure of the submission.
- **Fix.** A run of a cluster that has not been submitted keeps its failure. Its placement is still written, and `resume` submits it.
- **Test.** `ClusterResumeTest.aRefusedSubmissionFailsTheRunEvenIfItsInitialPlacementIsOptimal`.
- **Cost.** Such a command exits with 1, as it does for any other input.
