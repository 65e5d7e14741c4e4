# A VM moved onto a host that the VM table showed as down

- **Found by** a model that tested the fixed input readers.
- **Symptom.** `Node Status=NotReady` was ignored. For `Hypervisor State=down`, the refusal advised `--stopped`, which then filled that host.
- **Cause.** Only headers with `host` were read as the host's state, and other state columns were taken for the VM's.
- **Fix.** The state of a node, hypervisor or ESXi disconnects the host too. A failure under any other header about the host is refused, with advice that closes the host.
- **Test.** `RoleColumnsTest.unreachableHostIsLeftAlone` and `otherSignOfAFailedHostIsRefusedWithoutTheAdviceToStopItsRows`.
- **Cost.** None.
