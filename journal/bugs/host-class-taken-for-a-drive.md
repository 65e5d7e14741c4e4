# A class of hosts was taken for a drive

- **Found by** a model that tested hosts files.
- **Symptom.** VMs moved between hosts described as `Intel NVMe` and `AMD NVMe`.
- **Cause.** The vendor before a device was never that of the CPU.
- **Fix.** It is if the cell has only these two words.
- **Test.** `ColumnEvidenceTest.cellIsRefusedOnlyIfItRestrictsItsHost`.
- **Cost.** `Intel SSD` alone, beside a host with `EPYC`, needs `--hosts-ignore-column`.
