# A host's sockets were taken for its cores

- **Found by** a model that tested ordinary nightly inputs.
- **Symptom.** With `CPU` = 2 beside `Cores` = 32 or `--host cpu=32`, four hosts were called optimal where one suffices.
- **Cause.** The lower of the cell and `--host` is the capacity, and only a higher cell was compared with the cores.
- **Fix.** The column is refused if every host has 1, 2 or 4, and the cores, or else `--host`, are at least 8 times that. Without either, a file of small hosts is the same.
- **Test.** `HostDescriptionsTest.countOfSocketsIsNoCapacity`, `smallHostIsAccepted`.
- **Cost.** Only hosts of at most 4 cores, under a much larger `--host`, need `--hosts-column`.
