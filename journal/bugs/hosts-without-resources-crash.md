# A hosts file with counts and no resource crashed the reader

- **Found by** a comparison of the reader with 0.4.0 on all stored inputs, before the release.
- **Symptom.** Without `--host` or a capacity column, a count of VMs beside the field names of RVTools gave an `IndexOutOfBoundsException` instead of the message that asks for a capacity.
- **Cause.** A new check read the VM table before that error was thrown, and `TwoRowHeader` assumed at least one required column.
- **Fix.** Without a required column, no row continues the header.
- **Test.** `HostComparisonTest.countWithoutAnyResourceIsBadInput`.
- **Cost.** None.
