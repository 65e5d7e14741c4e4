# A kill or a timeout lost the change of a host

- **Found by** the model that made evidence the only end of an action.
- **Symptoms.** The night ended with `part`. A disabling or a power-on was never repeated, and an operator's much later disabling was taken for the effect of the lost one. `run-night` gave up a power-off after two nights.
- **Cause.** Nothing recorded whether the call had been sent or had failed, and only a power-off ever became overdue. The script looked at the last night alone.
- **Fix.** A file for each action, and an end for each overdue change. See [apply-limits.md](../apply-limits.md). `run-night` continues every night that may have left a host disabled. A model showed that this must include a change that an outage has left unconfirmed.
- **Tests.** `UnknownOutcomeTest`, `ApplyCommandTest.theNextApplyLearnsOfAFailureAfterAKill`, `NightExampleTest.aPowerOffThatFailedOnTwoNightsIsRepeatedOnTheThird`.
- **Cost.** One small file for each action, and a shell for each change of a host.
