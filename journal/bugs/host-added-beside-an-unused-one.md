# A plan added a host while a listed one stayed off

Found by a model that tested the plans against an oracle.

- **Symptom.** With five VMs and default options, the plan added `new-1`, left a host with stopped VMs off and exited with 7. An executable plan on as many hosts existed.
- **Cause.** For the trade-off's row with a further host, the exchange for the stopped VMs' storage emptied the existing host. The plan then competed with those on fewer hosts, and won by one move.
- **Fix.** The exchange empties no host of a placement that adds one.
- **Test.** `UnplannedRowRunTest.noHostIsAddedInPlaceOfOneWithStoppedVms`, which failed before.
