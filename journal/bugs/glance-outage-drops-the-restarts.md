# An outage of Glance cancelled `--tolerate-failures`

- **Found by** a model that tested the fixes of `apply`. Release 0.8.0 does not read Glance.
- **Symptom.** While Glance answered 503 during `export` or `apply`, the only restart host was powered off.
- **Cause.** The driver pinned each server whose image it could not read, and a pin exempts a VM from its restart.
- **Fix.** Such a server has its host as its only allowed host instead. `RestartCheck` also ignores every pin that the approved plan lacks, whatever the driver. Failing the inventory was no option: [that](moves-ignore-an-image-or-a-network.md) had left a host disabled.
- **Cost.** With `--tolerate-failures 1`, `solve` refuses an export from an outage, and `apply` powers no host off during one. A pinned VM that is new since the plan needs a restart host too. A further plan still exempts the inventory's pins, so it may propose a power-off that the check refuses.
- **Tests.** `RestartCheckTest.aPinThatOnlyTheInventoryStatesExemptsNoVmFromItsRestart` and `OpenStackDriverTest.serversWithAnImageAreConfinedWithoutAPinWhileGlanceFails`.
