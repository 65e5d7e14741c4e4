# One stalled fsync left a resume no time to search

**Found by** a model that tested the [new reserve](reserve-ignores-size-disk-and-load.md).

**How it showed.** With a first fsync of 7 s, `resume --deadline 60s` exited with 5 after 10 s. Release 0.3.0 was optimal.

**Cause.** The reserve was 18 times the mean of two fsyncs.

**Fix.** It uses the faster one.

**Test.** `WriteTimeTest.oneStalledFsyncIsNotTakenForASlowDisk`.

**The same in `solve`.** It timed the creation of its directories as a whole, so one stall of 14 s counted up to 3.7 times, and ended a search of 60 s. It now times five steps of
each directory, and the longest interval without a completed step counts at most like all others together, or like the output's estimate and 0.5 s. A disk that is always slow keeps its
reserve, and so does one that stalls twice. `StalledSetupTest` and `WriteTimeTest.onlyAnUnexplainedSingleStepIsShortened` are the tests.

**Rejected.** Capping that time by the probe, which synchronizes a clean directory, and could hide a disk that is slow for real writes.

**Cost.** A second stall during the output can make the result late. The first one still counts as start-up time, which reserves at most 10 s.
