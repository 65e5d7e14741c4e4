# The total of a host's VMs was read as its capacity

- **Found by** a model that tested spreadsheets as operators keep them.
- **Symptom.** With `--column cpu=vCPUs`, a host with `Cores` = 32 and `vCPUs` = 100 got 200 vCPUs at an overcommit of 4.
- **Cause.** The VM table's header took precedence without a check.
- **Fix.** Such a column is refused beside another capacity of its resource, or if its header names a usage.
- **Test.** `HostSheetsTest.totalOfTheDemandsIsNoCapacity`.
- **Cost.** A file with both cores and threads needs `--hosts-column`.
