# Rating one host type summed the counts of all

- **Found by** a model that profiled the workers of [random inputs](../deadline-floor.md#57-random-inputs) that had no search.
- **Symptom.** With `--minimize cost`, `--tolerate-failures 1` and lists of allowed hosts, no task of round 1 ended in time: 13,004 VMs with 31 s, and 31,262 with 44 s. Both had exit status 5.
- **Cause.** The lists give nearly every host its own type. `HostSelection` rates each type for each host that it adds, and each rating summed all counts three times, to see whether the minimum host count needs further hosts.
  That took over 80% of those tasks, and was not charged, so shortening them did not help.
- **Fix.** The selection keeps the sum. Its results and work units are the same.
- **Test.** `HostSelectionTest.aMinimumHostCountAddsNoPassOverTheTypesToEachRating`.
