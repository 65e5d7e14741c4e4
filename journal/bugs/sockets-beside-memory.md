# Sockets under `CPU` were planned as cores without `Cores` or `--host`

- **Found by** a model that tested nightly runs.
- **Symptom.** Hosts with `CPU` = 2 and 256 GB were planned with two cores, so the plan used too many hosts.
- **Cause.** Only a number of cores was evidence against that reading.
- **Fix.** A column of 1, 2 or 4 is refused if a host has at least 64 GB for each. Memory without a unit counts from 101 to 999, because less may be a percentage and more may be megabytes.
- **Test.** `AmbiguousColumnsTest.socketsAreToldFromCoresByTheMemory`.
- **Cost.** A real host of that shape needs `--hosts-column cpu=CPU`.
- **Still open.** Without such a memory, the file equals that of hosts with two cores (`KnownInputIssueTest.socketsWithoutCoresAreRefused`).
