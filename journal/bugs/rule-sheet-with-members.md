# A sheet of rules with lists of members was ignored

- **Found by** a model that tested input files.
- **Symptom.** Exit status 0 beside one row for each group, VMs under `Hostname` or `Server Name`, or a rule for two VMs of different groups.
- **Cause.** The check required one VM in each cell, and took any group for the copy of a rule.
- **Fix.** The VMs of a list must share a group, and both headers are known.
- **Test.** `OtherSheetsTest`.
- **Cost.** A rule that was copied as several pairs needs `--empty-value "sheet NAME"`.
