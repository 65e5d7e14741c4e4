# A master without any free block kept the other two from restarting

- **Found by** a model that tested full disks.
- **Symptom.** One of three masters had under 32 KiB free and no reserve, and all restarted. There was no leader until space was freed.
- **Cause.** The others need the term and the last entry of that log, and Ratis loads no log without writing.
- **Fix.** The master reads them from its files ([full-disk-restart.md](../full-disk-restart.md)).
- **Test.** `WaitingMasterTest.memberWithoutAnyFreeBlockBlocksNoRestart` and `memberWithoutAnyFreeBlockProtectsTheCommitsThatOnlyItHolds`.
