# Five masters formed two majorities after two replacements

- **Found by** a model that tested [the fix for a returning master](replaced-master-returns.md).
- **Symptom.** Two empty masters started with a `--cluster` that had one new address, and the other three kept the old one. When the replaced master returned in a partition, both sides confirmed runs.
- **Cause.** Addresses were compared only for a member whose stored address had changed, and an empty directory has stored none.
- **Fix.** A new directory compares every member ([member-addresses.md](../member-addresses.md)).
- **Test.** `MovedMemberTest.emptyMastersWithANewAddressWaitForTheOthersToHaveIt`.
