# A host that reported VMs was powered off

Found by a model that tested the input. A host with `12.0` under `# VMs`, or with 12 under RVTools' field name `vHostVMs`, got `power_off`
although no row named it.

**Cause.** Any text but a plain integer counted as 0, and four headers were known.

**Fix.** `HostVmCounts` reads any number, refuses other text for a host that may run VMs, and knows the header by its words.

**Test.** `HostStatesTest.hostThatReportsUnlistedVmsIsClosed` and `countThatIsNoNumberIsRefused`.

**Not done.** A count that is one above the number of rows that name the host is still accepted, because the two files are taken at
different times.

**Cost.** A column `VMs` that lists names must be ignored.
