# `apply` acted on an inventory of any age

- **Found by** a model that tested release 0.8.0 through its drivers.
- **Symptoms.** After a pause of 20 s, it powered off a host that had been enabled and had got a VM meanwhile.
- **Cause.** Nothing compared the start of an inventory with the clock.
- **Fix.** `InventoryAge` [bounds the age](../apply.md#the-age-of-an-inventory) after the read and again before the call.
- **Tests.** `InventoryConditionsTest.anInventoryIsReadAgainAfterAPause` and `anActionIsNotSentAfterAPauseThatFollowsItsDecision`.
- **Cost.** A platform whose inventory takes over 10 s is read once more at the start.
