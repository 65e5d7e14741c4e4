# A column that marked only one host was ignored

- **Found by** a model that tested spreadsheets as operators keep them.
- **Symptom.** A VM moved to the one host with `Zone` = dmz, `Usable` = no or `Health` = down, if the other cells were empty. `no (RAM fault)` disabled the test of its column.
- **Cause.** Empty cells were skipped, and flags had to be exact in every row.
- **Fix.** `HostZones` and `HostHints` count an empty cell as a value. A flag may have a reason or be a check mark, and half of the cells suffice. `Reserved for` and the like are refused. The message no longer advises `--exclude`, which had no effect.
- **Test.** `HostSheetsTest.columnThatMayRestrictAHostIsRefused`.
- **Cost.** A sparse column of flags under an unknown header needs `--hosts-ignore-column`.
