# Merged group cells passed beside a count column

- **Found by** a model that tested the fixed input readers with exports.
- **Symptom.** `db1` in a group and `db2` with an empty cell below it could share a host if the file had a `count`, even of 1.
- **Cause.** Copies share the groups of their row, so `MergedGroups` skipped every file with that column.
- **Fix.** Only the group of a row with copies is exempt.
- **Test.** `MisplacedFactsTest.countExemptsOnlyTheGroupOfARowWithCopies`.
- **Cost.** None.
