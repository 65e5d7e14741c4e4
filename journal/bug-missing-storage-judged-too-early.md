# The same targets gave exit status 0 or 9 by the order of the rows

Found by a model that tested the plans against an oracle.

- **Symptom.** A stopped VM had no target, and no host had its storage, with exit status 0.
- **Cause.** The storage was tested before the later rows had taken theirs.
- **Fix.** It is tested again after all rows. The results of earlier releases keep their outcome.
- **Test.** `RelocationTargetTest.storageThatAnotherRowTakesIsMissingInEitherOrder`, which failed before.
