# A node got more pods than its limit

- **Found by** a model that tested spreadsheets as operators keep them.
- **Symptom.** 240 pods went to one node with `PODS` = 110. `Max VMs per host` and most other spellings had no effect either.
- **Cause.** No list of pods has a column `pods`, and few headers counted as limits.
- **Fix.** `VmLimits` recognizes any order of a limit and a guest. A limit on pods is refused if the smallest VMs that fit a host exceed it, and `next-hosts.csv` repeats it for the next check.
- **Test.** `HostSheetsTest.podLimitIsRefusedOnlyIfAPlanCanExceedIt`, `columnThatMayRestrictAHostIsRefused`.
- **Cost.** A cluster with many small pods needs a column of ones. A `PODS` column that is a current count needs `--hosts-ignore-column`.
