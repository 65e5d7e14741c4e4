# A host's failed health check was ignored

- **Found by** a model that tested the fixed input readers with exports.
- **Symptom.** A host received VMs although its rows said `Health of host=down`, `Host Health=unhealthy` or `Host Healthy=false`.
- **Cause.** A header with `health`, `ping` or `heartbeat` counted as one about the guest. The first fix exempted only a few word orders.
- **Fix.** These words describe the host in any header that names it. A false flag and the words of a failed probe are refused there. Alarm levels such as `red` are accepted, as in `--hosts`.
- **Test.** `RoleColumnsTest.otherSignOfAFailedHostIsRefusedWithoutTheAdviceToStopItsRows`.
- **Cost.** None.
