# A workbook's own sheet of hosts was ignored

- **Found by** a model that tested the readers with hand-kept sheets.
- **Symptom.** With `--host` and without `--hosts`, all VMs moved to a host that the same workbook showed in maintenance, or with 64 GiB for 150.
- **Cause.** Other sheets were searched only for further VMs, and those of RVTools not at all.
- **Fix.** A sheet with one row for each host is read with the parsers of `--hosts`. The workbook is refused only if that sheet contradicts the plan: by a state, a smaller host or different clusters. A sheet that is not named as one of hosts must show a host of exactly the planned size, or mention maintenance, because it may hold sums or the state of a backup.
- **Test.** `UnreadHostsSheetTest`.
- **Cost.** A `--host` with over 10% more memory than the sheet has needs `--hosts` or `--empty-value "sheet NAME"`. A host that is up to 10% smaller, or equal hosts with fewer cores, still have the size that the user gave. An RVTools workbook is opened once more.
