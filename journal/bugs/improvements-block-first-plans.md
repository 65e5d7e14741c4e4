# Nights that had a plan kept others from their first

- **Found by** a model that submitted 10,000 nights to 200 workers.
- **Symptom.** 2,553 nights were loaded only to be closed, while the workers improved nights that had a plan.
- **Cause.** Admission counted a run as new until its fourth commit. The scheduler made that run's second round wait, so it held its admission, and saw no queued run.
- **Fix.** Both use [one order](../first-plans.md), in which first plans precede all improvements.
- **Test.** `MidnightSimulationTest`, and `noRunImprovesItsPlanWhileAFirstPlanIsQueued` of `OverloadSimulationTest`.
