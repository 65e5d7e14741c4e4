# A factor of the cores was planned as the total

- **Found by** a model that tested the columns of both files.
- **Symptom.** With Proxmox's `cores` beside `sockets` = 2, or Nutanix's `Cores per vCPU`, hosts were overloaded with exit status 0.
- **Cause.** Nothing read the other factor.
- **Fix.** `CpuFactors` refuses it if it exceeds 1, unless the planned column is the product of two others.
- **Test.** `ColumnEvidenceTest.factorOfTheCoresIsNoDemand`.
- **Cost.** If `cores` is the total, `sockets` needs `--ignore-column`.
