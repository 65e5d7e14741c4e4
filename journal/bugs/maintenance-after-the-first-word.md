# Maintenance after the first word passed

- **Found by** a model that tested the columns of both files.
- **Symptom.** All VMs moved to a host with the tags `prod;maintenance`, the note `down - bad PSU`, or a cross beside circles.
- **Cause.** Only a whole cell, or its start, was compared with the states. A circle and the Japanese words for yes and no were no flags.
- **Fix.** Each tag and each clause of a note is compared. Those flags are read, and any reason under `Under maintenance` counts.
- **Test.** `ColumnEvidenceTest.cellIsRefusedOnlyIfItRestrictsItsHost`.
- **Cost.** A column of features with circles needs `--hosts-ignore-column`, as one with check marks does.
