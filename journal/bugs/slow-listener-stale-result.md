# A slow listener made a cluster's result stale

- **Found by** a model that tested the Java API.
- **Symptom.** `solve` returned an early round as `cluster_unreachable` from a healthy cluster. A full pipe on stdout had the same effect, and stopped a local search.
- **Cause.** The listener ran on the thread that copies or computes the rounds.
- **Fix.** `ListenerQueue` calls it on a thread of its own. A local run waits up to 5 s for an idle listener, so that a `cancel()` from it still precedes the next round.
  `solve` writes the files first, and then waits for the listener until the deadline, or for 5 s after a request to stop.
- **Test.** `BlockedListenerTest`.
- **Cost.** A listener that is still behind then receives its last rounds after `solve` has returned.
