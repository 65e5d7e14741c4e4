# A host without the migration flag received VMs

- **Found by** a model that tested the refusals of the readers.
- **Symptom.** With `Live migration` as `x`, `-`, `x`, all VMs moved to the host with the dash. 0.4.0 had refused the file.
- **Cause.** The check moved from `HostHints` to `HostPlatforms`, which knew only explicit negatives.
- **Fix.** Once any host has the flag, every other value means that it is not set.
- **Test.** `HostComparisonTest.differenceThatMayRestrictAMoveIsRefused`.
- **Cost.** None.
