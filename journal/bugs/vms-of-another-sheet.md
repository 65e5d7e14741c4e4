# `--sheet` dropped the VMs of another sheet

- **Found by** a model that tested the readers with inventories of several platforms.
- **Symptom.** With the sheets Linux and Windows on shared hosts, the advised `--sheet Linux` overloaded one host and powered off another, with exit status 0.
- **Cause.** No other sheet was compared with the planned hosts.
- **Fix.** Each other sheet with the name, the current host and a resource is read. It is refused if most of its VMs on the planned hosts are not in the selected sheet. An earlier snapshot passes.
- **Test.** `OtherSheetsTest`.
- **Cost.** A workbook other than that of RVTools is opened once more. A sheet of deleted VMs needs `--empty-value "sheet NAME"`.
