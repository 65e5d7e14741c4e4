# A read error was reported as lost data

- **Found by** a model that injected EIO and EMFILE into a single master.
- **Symptom.** Clients got `DATA_LOSS` and ended with an earlier round. `cluster status` named runs without an intact copy, for which the manual advises a restore or their deletion.
- **Cause.** A failed system call and a wrong checksum gave the same exception.
- **Fix.** A failed call on a file that exists is a `PackReadException`. Clients get `UNAVAILABLE` and repeat their calls, and the status has the error instead of a loss.
- **Cost.** With a sector that stays unreadable, `fetch` waits for its timeout. `cluster backup` still saves the intact rounds.
- **Test.** `ReadErrorTest`, `DiskFaultTest.runningSingleMasterTakesNoReadErrorForALoss` and `singleMasterReadsASegmentAgainAfterATransientError`.
