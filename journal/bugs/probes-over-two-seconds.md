# Masters whose probes took over 2 s had no leader

- **Found by** a model that reviewed the design.
- **Symptom.** With probe replies after 2,100 ms, `BlockedLeaderTest` found no leader in 60 s.
- **Cause.** A probe failed after 2 s, although a Raft call may take 5 s. Ratis elected a leader, but none could confirm a read, and a restoring one saw no peer to give way to.
- **Fix.** A probe that has timed out keeps running for 5 s. A reply after more than 1 s gives the next probes of that peer 5 s. A fast reply or a failure restores the 2 s.
- **Test.** `BlockedLeaderTest.restoringMasterWithTheNewestLogGivesWayOnceAnotherHasThatLog` with 2,100 ms.
- **Rejected.** 5 s for every probe, which would delay the cancelling of transfers to a silent master, its exclusion and the reconnection after a partition.
- **Cost.** A peer that was slow and then falls silent is noticed up to 3 s later. Replies after more than 5 s still count as silence.
