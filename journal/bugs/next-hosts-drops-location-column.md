# `next-hosts.csv` dropped `Location`

- **Found by** a model that tested hosts files.
- **Symptom.** On the second night, new VMs of `Tokyo` were placed on hosts in `Osaka`, with exit status 0.
- **Cause.** Only the columns that always name a site were stored.
- **Fix.** A column of locations that names a site is stored in `platform_cells`. An added host gets the location of a usable one. Earlier runs have no such cells, so their files are derived as before. `unchecked_cells` lists a repeated column's cell only once.
- **Test.** `LocationTest.locationIsCheckedOnEveryNight`, `inputMatchesARunThatStoredNoLocation`.
- **Cost.** A host that returns from maintenance at another location needs its `Location` corrected, not only its `unchecked_cells` emptied.
