# An abbreviated size of a host was not read

- **Found by** a model that tested the columns of both files.
- **Symptom.** A host with `Spec` = `16C/64G` was planned at the larger size of `--host`, with exit status 0.
- **Cause.** `C` and `G` were no units in a description.
- **Fix.** The pair is read as cores, or threads if it has them, and gigabytes. Either letter alone stays unread, since it may be a temperature or a link speed.
- **Test.** `SharedResourcesTest.describedCapacityIsRefusedOnlyBelowTheHostOption`.
- **Cost.** A `--host` that counts threads beside `16C/64G` needs `--hosts-ignore-column`.
