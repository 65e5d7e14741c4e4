# An excluded VM in the rack of a disconnected partner refused its cluster

- **Found by** a model that tested the rules for rows outside the plan.
- **Symptom.** Exit status 2, with the advice to pin a VM that could not move anyway.
- **Cause.** The reader let the excluded VM pass, but the model repeated the check.
- **Fix.** The model checks only the members that can move. The reader still refuses one that the input pins there.
- **Tests.** `FailureRuleInputTest.excludedVmInTheDomainOfADisconnectedPartnerStays`.
