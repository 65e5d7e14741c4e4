# A column `CPU` hid the number of cores

- **Found by** a model that tested the columns of both files.
- **Symptom.** A host with `Cores` = 16 and the model `CPU` = 6248 got 39 cores of VMs, with exit status 0.
- **Cause.** The first matching header was read, and not compared with the others.
- **Fix.** `CoreCounts` refuses a higher `cpu` unless it is a small multiple of the cores, or at most twice them and equal on equal hosts, or the demands are too large to be cores.
- **Test.** `SharedResourcesTest.cpuThatDoesNotFollowFromTheCoresIsRefused`, `threadsAndOtherUnitsBesideTheCoresAreAccepted`.
- **Cost.** A budget such as `cpu` = 90 on 32 cores needs the same `--host`, or `--hosts-ignore-column Cores`.
