# A sheet `Maintenance` was skipped

- **Found by** a model that tested input files.
- **Symptom.** VMs moved to a host in maintenance if the sheet was in the workbook of `--hosts`, or another host had two closed entries.
- **Cause.** Only the workbook of the VMs was checked, and a repeated host discarded the sheet.
- **Fix.** A sheet that is named for maintenance is checked in both workbooks, without its closed entries.
- **Test.** `UnreadHostsSheetTest`.
- **Cost.** The workbook of `--hosts` is read twice.
