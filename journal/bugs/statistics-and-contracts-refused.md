# Statistics, plans and contracts were refused as restrictions

- **Found by** a model that tested workbooks.
- **Symptom.** Unlike in 0.5.0, these were refused: sheets `Free` and `Target`, `Maintenance` = `Yes` for all hosts of an unread sheet, `Max VMs (peak)`, `20/251 GB` under `--host memory=256`, `Memory free/used`, and `2x Xeon 6338 32C 256GB` under `cpu=64`. As before, so were `Maintenance Contract` and serial numbers with gaps in both files.
- **Cause.** Each check took any similar value for a state or a limit.
- **Fix.** One exemption for each. A sheet `Target` is still refused for a smaller or failed host, and `Maintenance` unless the sheet lists all planned hosts and none without the flag.
- **Test.** `UnreadHostsSheetTest.sheetThatAgreesOrDescribesOtherObjectsIsAccepted` and `AmbiguousColumnsTest`.
- **Cost.** A `--host` up to 3% above the total in a usage of memory is trusted, as in 0.5.0.
- **Still open.** The columns of `KnownInputIssueTest.attributeThatLooksLikeARestrictionIsAccepted` have an unsafe reading too, and need an option.
