# A test of `apply` failed now and then under load

- **Found by** a model that ran the unit tests at a load of 80.
- **Symptoms.** `ApplicationTest.aKilledApplyLeavesNoResultAndNoReportThatIsSafeToRun` got an unknown disabling.
- **Cause.** The simulated kill raced the thread of the next call, which the platform then refused as that of a dead process. The status `part` is right for such a call, so the test was wrong.
- **Fix.** `DrainingScheduler` lets the started calls end, as the programs of the command driver do. `UnknownOutcomeTest` covers the lost calls deterministically.
- **Tests.** All tests that use `killAfter`.
