# One stalled fsync left a resume no time to search

**Found by** a model that tested the [new reserve](bug-reserve-ignores-size-disk-and-load.md).

**How it showed.** With a first fsync of 7 s, `resume --deadline 60s` exited with 5 after 10 s. Release 0.3.0 was optimal.

**Cause.** The reserve was 18 times the mean of two fsyncs.

**Fix.** It uses the faster one.

**Test.** `WriteTimeTest.oneStalledFsyncIsNotTakenForASlowDisk`.
