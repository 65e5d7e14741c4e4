# One stalled fsync left a resume no time to search

**Found by** a model that tested the [new reserve](bug-reserve-ignores-size-disk-and-load.md).

**How it showed.** With a first fsync of 7 s, `resume --deadline 60s` exited with 5 after 10 s. Release 0.3.0 was optimal.

**Cause.** The reserve was 18 times the mean of two fsyncs.

**Fix.** It uses the faster one.

**Test.** `WriteTimeTest.oneStalledFsyncIsNotTakenForASlowDisk`.

**Still open.** `solve` times the creation of its directories as a whole, so one stall there counts 1.5 to 3.7 times. Capping that by the probe would be simple, but the probe
synchronizes a clean directory, and could hide a disk that is slow for real writes. A late result is worse than a short search. `StalledSetupTest` is the expected failure.
