# `verify --input` blamed the release for a missing hosts file

Found by a model that added the stored runs of 0.4.0 to the tests.

**Symptom.** For a run of an earlier release whose hosts file had been deleted, the warning said that this release reads the input
differently. With the file in place, the same run matched its input.

**Cause.** `VerifyCommand.checkInputFile` attributed every difference to the release. A run stores the path of its hosts file but no hash of it,
so an edited hosts file cannot be told from another reading.

**Fix.** The warning names both causes, followed by the difference.

**Test.** `StoredRelease040Test.theWarningOfVerifyNamesAHostsFileThatNoLongerExists`. The former text was seen in the command's output, not in the test.
