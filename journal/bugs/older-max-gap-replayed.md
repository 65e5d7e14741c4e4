# An older `--max-gap` replaced one that 0.5.0 had stored

Found by a model that tested clients of two releases on one directory. No release had this fault.

- **Symptom.** After `fetch --max-gap 0` of 0.5.0, a plain `fetch` applied an earlier limit of 100, and exited with 0.
- **Cause.** That release drops the id of the last change, so all changes were applied again.
- **Fix.** The order of a limit without an id is unknown, so the lower one applies.
- **Test.** `ClusterMaxGapTest.aLimitThatAnEarlierReleaseHasStoredIsNotRaisedByOlderChanges`, which failed before.
