# Notes and irregular layouts hid the restrictions of an unread sheet

- **Found by** a model that tested workbooks.
- **Symptom.** Exit status 0 beside a sheet with `do not use` or a note for a host, a `Sheet2` of host states, repeated headers, a second table, a standalone host, `Mem (GB)`, 12 VMs for a host with two rows, or clusters beside `--column cluster=Site`. Likewise beside rules in a sheet `Anti-affinity`, under `KeepTogether`, in notes or tags, or for names with a domain.
- **Cause.** Only parsed states and known headers counted, and one ambiguous header or repeated host ended the comparison.
- **Fix.** A whole clause that closes a host counts as a state, and an ambiguous capacity no longer hides states or clusters. The name of a sheet, or `KeepTogether`, may give the kind of a rule. Notes count in sheets that are named for rules.
- **Test.** `UnreadHostsSheetTest`, `OtherSheetsTest` and `KnownInputIssueTest.restrictionInAnUnreadSheetIsRefused`.
- **Cost.** A sheet of hosts with a forgotten cluster, an outdated note, or a count that is mostly of unlisted stopped VMs needs `--empty-value "sheet NAME"`.
- **Still open.** Each of these is identical to a clean sheet (`KnownInputIssueTest.ambiguousRestrictionInAnUnreadSheetIsRefused`):

| Sheet | Clean meaning |
|---|---|
| `do not move` in a sheet of another name | A move to a cloud |
| `down` beside an address in `Sheet2` | The state of a console |
| 8 cores on every host under `--host cpu=32` | Four vCPUs for each core |
| A count of a few more VMs than rows | Templates and system VMs |
| An empty cell below the only mention of a cluster | The name is written once for all members |
| Two columns `cpu` | The lower one is the usage |
