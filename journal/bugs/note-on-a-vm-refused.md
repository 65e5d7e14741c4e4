# A note on a VM's size was refused

- **Found by** the model that fixed the notes of hosts.
- **Symptom.** `SQL01 needs 8 cores` required `--hosts-ignore-column`.
- **Cause.** Only known words explained a quantity.
- **Fix.** `NotedVms` accepts a quantity that follows the name of a row of the VM table and equals its demand. A VM that the table lacks may be an unlisted load, so that note stays refused, as do unknown reasons.
- **Test.** `ColumnEvidenceTest.cellIsRefusedOnlyIfItRestrictsItsHost`, `KnownInputIssueTest.noteOnTheSizeOfAVmIsAccepted`.
- **Cost.** None is known.
