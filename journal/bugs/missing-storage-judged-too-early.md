# The same targets give exit status 0 or 9 by the order of the rows

Found by a model that tested the plans against an oracle. [Fixed by a later design](../host-sizes-and-rules.md#storage-for-stopped-vms).

- **Symptom.** A stopped VM has no target, and after the other rows no host has its storage, with exit status 0.
- **Cause.** The storage is tested before the later rows have taken theirs.
- **Failed attempt.** Testing it again after all rows. The next model then got status 9 for plans that 0.5.0 could execute, because the other rows take storage that they need not
  (`RelocationTargetTest.vmThatOnlyItsGroupDeniesATargetBlocksNoPlan`). That was worse, so it is undone.
- **Test.** `UnplannedRowRunTest.storageThatAnotherRowTakesIsMissing`.
