# Any --hosts turned off the comparison with all other sheets

- **Found by** a model that tested the readers with workbooks and hand-written tables.
- **Symptom.** VMs moved to a host that a sheet Maintenance closed, or stayed on one that the next night's vHost had in quarantine.
- **Cause.** The comparison returned at once if `--hosts` was given.
- **Fix.** The states are still compared, for the hosts that are on in `--hosts`. One that is off there is exempt, because an export shows it as in maintenance or not responding.
- **Test.** `UnreadHostsSheetTest`.
- **Cost.** A plan for a host that has returned since the export needs `--empty-value "sheet NAME"`.
