# A stopped VM on a disconnected host refused a diskless cluster

Found by a model that tested the fix for [diskless hosts](stopped-vm-relocated-to-a-diskless-host.md). No release had this fault.

- **Symptom.** `solve` exited with 2, although no plan relocates that VM.
- **Cause.** The check counted the storage of every stopped VM.
- **Fix.** It omits those on unavailable hosts.
- **Test.** `RelocationTargetTest.stoppedVmOnADisconnectedHostNeedsNoStorageOnOthers`, which failed before.
- **Second case.** A pinned VM on a host in maintenance stays too: `pinnedVmOnAHostInMaintenanceNeedsNoStorageOnOthers`.
