# `apply` acted against the state of a host

- **Found by** a model that tested release 0.8.0 through its drivers.
- **Symptoms.** It powered off a host that an operator had enabled after a kill, moved a stopped VM from a disconnected host, and powered on a host that was still shutting down, which then ended the VM that had moved there.
- **Cause.** Only the first inventory of a process could undo the journal's "disabled". Only the target of a move was checked. A driver shows a host as off before it is down.
- **Fix.** Every inventory can undo a disabling, the source must be on or in maintenance, and a host is not powered on within 15 minutes of its power-off.
- **Tests.** `InventoryConditionsTest.aHostThatIsEnabledAfterAFailedPowerOffIsDisabledAgain`, `aStoppedVmDoesNotLeaveADisconnectedHost` and `aHostIsNotPoweredOnWhileItMayStillBeShuttingDown`.
- **Cost.** A further plan cannot use a host that was just powered off.
