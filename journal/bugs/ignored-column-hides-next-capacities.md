# An ignored column of the inventory hid the capacities of next-hosts.csv

**Found by** a model that tested the readers.

**How it showed.** A hosts file had usage under `CPU` and the capacity under `Cores`. With the advised `--hosts-ignore-column CPU`, the second night put 60 cores on a host
of 32, with exit status 0.

**Cause.** `next-hosts.csv` names a capacity after its resource, `cpu`, which the same option then ignored. Only its `state` was exempt.

**Fix.** No option ignores a capacity that a plan has written.

**Test.** `NextNightTest.optionThatIgnoredAColumnOfTheInventoryHidesNoCapacity`.
