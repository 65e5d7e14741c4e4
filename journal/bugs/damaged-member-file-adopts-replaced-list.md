# A master with a damaged file `member` took a replaced master's addresses

- **Found by** a model that tested [the fix for empty masters](empty-master-adopts-replaced-list.md).
- **Symptom.** After a change of the members, the master lost its list with that file. It took the list of the first peer that answered, which was a replaced master, and ignored its own `--cluster`.
- **Cause.** `--cluster` was applied to a peer's list only by a directory without a cluster id.
- **Fix.** Every master without a list applies it.
- **Test.** `ReturnedMasterTest.masterWithoutAListKeepsTheAddressesOfItsClusterOption`.
