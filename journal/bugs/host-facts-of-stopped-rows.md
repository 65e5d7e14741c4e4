# A failed or small host was filled if only stopped rows named it

- **Found by** a model that tested the fixed input readers with exports.
- **Symptom.** A host of `--hosts` received a VM although its stopped rows said `Node Ready=False` or `Host Memory=64`. `Host Health=down` passed on any row.
- **Cause.** The check of states read only running rows, and that of sizes only the rows to place. A header with `health` counted as one about the guest.
- **Fix.** Other rows describe a host that `--hosts` lists as on, unless a running row does. Sizes are compared in all rows of the hosts that accept VMs. A host's health, heartbeat and ping are checked too. A stopped row on an unlisted or closed host refuses nothing, since no VM goes there.
- **Test.** `RoleColumnsTest.stoppedRowShowsTheFailureOfAHostThatCouldReceiveVms` and `MisplacedFactsTest.stoppedRowShowsTheSizeOfAHostThatCouldReceiveVms`.
- **Cost.** None.
