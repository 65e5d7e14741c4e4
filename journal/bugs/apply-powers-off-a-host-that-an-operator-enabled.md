# `apply` powered off a host that an operator had enabled again

- **Found by** a model that tested the OpenStack driver.
- **Symptoms.** An operator enabled a host during the 30 s of waiting for the scheduler. `apply` disabled it again and powered it off.
- **Cause.** An enabling by someone else only made the disabling start over.
- **Fix.** Such a host stays on for all later plans and runs of the directory. It also gets an `enable`, in case the disabling is only late.
  The first version took one lagging inventory for an operator, so that such a platform saved no host, as a model showed. A disabling that no inventory has shown yet is now awaited for five minutes (`anInventoryThatLagsBehindADisablingIsAwaited`).
- **Tests.** `InventoryConditionsTest.aHostThatIsEnabledDuringItsDisablingStaysOn`, `ApplicationTest.aHostThatWasEnabledSinceAKillStaysOn`.
- **Cost.** The night ends with `part` unless another host can be saved.
