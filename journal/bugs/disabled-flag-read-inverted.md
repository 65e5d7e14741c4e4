# The cell `disabled` under the header `Disabled` left a host on

**Found by** a model that tested the readers.

**How it showed.** The host received VMs, with exit status 0.

**Cause.** In a column of flags, `disabled` meant false, as it does under `Maintenance Mode`.

**Fix.** Under that header, `enabled` and `disabled` are the host's state.

**Test.** `HostStatesTest.cellThatRepeatsANegativeHeaderStatesIt`.
