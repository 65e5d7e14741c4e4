# New VMs were placed in another location

- **Found by** a model that tested the refusals of the readers.
- **Symptom.** VMs with `Location` Tokyo went to hosts that were all in Osaka. Under the header `Site`, they were refused.
- **Cause.** `HostAttributes` compared no locations, because they may be racks.
- **Fix.** They are compared without the rack, by their words, so that `Tokyo` matches `Tokyo DC1`. A path is the location of a VM's files, and is skipped.
- **Test.** `HostComparisonTest.newVmOfAnotherLocationIsRefused`.
- **Cost.** `Tokyo` beside `TYO` needs `--ignore-column`.
