# A master whose reads hung stayed `healthy`

- **Found by** a model that tested the operator's tools, by reading.
- **Symptom.** Only the reads of a call to the leader had a watchdog. A hung scrub, repair, compaction or transfer to another master showed nowhere, and a follower has no other reads.
- **Cause.** Each caller had to ask for the watchdog.
- **Fix.** `PackStore` watches its own reads, and a pass of the log's scrubber has a timeout of 15 s. A read in the background is reported, but ends no term: no call waits for it, and a slow scrub must not cause elections.
- **Test.** `BlockedLeaderTest.followerWhoseReadHangsReportsIt`.
