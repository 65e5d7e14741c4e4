# A new leader's first entry exceeded the write timeout

- **Found by** a model that tested the store.
- **Symptom.** With 4 s per fsync on every disk, no leader followed a lost one.
- **Cause.** The first entry of a term closes one segment and starts another, which takes five fsyncs. Each winner of an election gave up after 15 s.
- **Fix.** The timeout restarts when one of the two directory fsyncs completes. A leader whose follower has written the entry still gives way after 5 s. No safety rule depends on either timeout.
- **Test.** `SlowSegmentTest`. On real processes, four elections took 38 to 183 s.
- **Cost.** A write that hangs after those fsyncs is noticed later by the time that they took.
