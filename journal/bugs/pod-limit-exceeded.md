# A node got more pods than its limit

- **Found by** a model that tested spreadsheets as operators keep them.
- **Symptom.** 240 pods went to one node with `PODS` = 110. `Max VMs per host` and most other spellings had no effect either.
- **Cause.** No list of pods has a column `pods`, and few headers counted as limits.
- **Fix.** `VmLimits` recognizes any order of a limit and a guest. A limit on pods is planned, with a demand of 1 for each row, if the smallest VMs that fit a host exceed it, and `next-hosts.csv` repeats it for the next check.
- **Test.** `HostSheetsTest.podLimitIsPlannedOnlyIfAPlanCanExceedIt`, `columnThatMayRestrictAHostIsRefused`.
- **Cost.** Such an input is read twice. A column `PODS` whose numbers differ may be a current count, and needs an option.
