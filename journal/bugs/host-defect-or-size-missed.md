# A defect or a size of a host was missed, and a usage refused

- **Found by** a model that tested the input readers with spreadsheets.
- **Symptom.** A failed host that `--hosts` listed as off was powered on. One `#N/A` under `Host Memory` disabled the check of sizes. A `Host Mem` of 3.9 GB was taken for the size of a host of 512 GB.
- **Cause.** Stopped rows described only hosts that are on. Text counted as a second size. Stated units had no limit on the ratio.
- **Fix.** Words that being off does not explain, such as `failed`, count for a host that is off. Only quantities are compared. The limit on the ratio applies to vSphere's headers of usage.
- **Test.** `SheetMistakesTest.hostThatIsOffMayBeDownButNotFailed`, `sheetIsRefused` and `similarSheetIsAccepted`.
- **Cost.** None.
