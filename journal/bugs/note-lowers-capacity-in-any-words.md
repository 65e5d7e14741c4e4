# A note lowered a host's capacity in unknown words

- **Found by** a model that tested hosts files.
- **Symptom.** A host with `cpu` = 16 and the note "seit Mai 8 cores" got 12 cores of VMs, with exit status 0.
- **Cause.** Beside the resource's column, a lower quantity counted only with a word from a list of restrictions.
- **Fix.** The default is reversed. `CapacityNotes` exempts a quantity only if the adjacent words explain it, as in "32 GB DIMMs" or "upgraded from 128 GB".
  A lower value on most hosts describes their hardware, unless it is memory in a column of notes. Storage keeps the old rule, because notes list drives.
- **Test.** `HostSettingsTest.columnThatMayLowerACapacityIsRefused`, `descriptiveColumnIsAccepted`.
- **Cost.** A harmless quantity in unknown words needs `--hosts-ignore-column`. The first version refused 8 of 25 model-written ordinary notes, mostly for a device
  before its size. One remains after that correction, so new notes will fare worse than that.
- **No fix is possible** for a note without a quantity: "halb so stark" and its clean twin "halb so laut" differ only in the meaning of a word.
  `KnownInputIssueTest.noteThatLowersACapacityWithoutAQuantityIsRefused` is expected to fail.
