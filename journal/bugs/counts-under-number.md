# Counts of VMs under `Number` were ignored

- **Found by** a model that tested columns.
- **Symptom.** A list of new VMs was planned with one copy of each row, with exit status 0.
- **Cause.** The header also stands for serial numbers, so it was never tested.
- **Fix.** `NumberColumns` refuses the column if all VMs are new and its small numbers repeat, or are unordered and have gaps. Numbers in which the names end, as in `web2`, are no counts.
- **Test.** `AmbiguousColumnsTest.columnOfNewVmsIsCheckedByItsValues`.
- **Cost.** A short list that was filtered and then sorted by another column needs `--ignore-column Number`.
- **Still open.** Ascending counts such as 2 and 3 equal the serial numbers of a filtered list (`KnownInputIssueTest.fileWithAnotherMeaningIsRefused`).
