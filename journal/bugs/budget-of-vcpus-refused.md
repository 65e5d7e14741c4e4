# A budget of vCPUs beside the cores was refused

- **Found by** a model that tested ordinary nightly inputs.
- **Symptom.** Unreleased code refused `vCPUs` = 80 or `cpu` = 120 beside `Cores` = 32.
- **Cause.** [The comparison with the cores](cpu-column-hides-cores.md) allowed only whole factors above 2.
- **Fix.** Any factor up to 10 passes if equal hosts agree within 10%, and the value is no percentage: it exceeds 100, equals `--host`, or its header names vCPUs.
- **Test.** `HostDescriptionsTest.budgetOfVcpusBesideTheCoresIsAccepted`.
- **Cost.** None is known.
