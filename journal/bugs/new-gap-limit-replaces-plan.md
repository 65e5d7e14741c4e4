# `fetch --max-gap` replaced the placement of an earlier release

- **Found by** a model that tested the operator's tools.
- **Symptom.** In a directory of 0.2.0, 186 of 300 VMs got another host, with exit status 0.
- **Cause.** Any change of the limit or of the stop reason derived the plan from the round again. That depends on the release, and with current hosts on the remaining time.
- **Fix.** `ResultFiles.preparePlan` takes the plan of a round that has been delivered from `result.pb`, or from the tables of 0.1.0.
- **Test.** `ResultRetentionTest.aNewLimitOnTheGapKeepsThePlanOfAnEarlierRelease`.
- **Cost.** A plan that was derived in little time stays until a round is committed.
