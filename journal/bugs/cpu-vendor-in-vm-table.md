# VMs moved between the CPU vendors that their table named

- **Found by** a model that tested the readers with workbooks and hand-written tables.
- **Symptom.** With `Host CPU Manufacturer` or `CPU Vendor` in the VM table, a plan had live moves between Intel and AMD.
- **Cause.** Any header with `vendor` or `manufacturer` counted as a harmless detail of the host.
- **Fix.** That of a CPU or a hypervisor is tested as any other column that may divide the hosts.
- **Test.** `QualifiedHeadersTest`.
- **Cost.** Such a table needs `--column cluster=HEADER` or `--ignore-column`. `CPU Model` stays exempt.
