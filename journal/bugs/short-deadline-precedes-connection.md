# A healthy cluster was called unreachable before it could respond

- **Found by** a model that tested [an earlier fix](reserve-precedes-first-response.md).
- **Symptom.** `resume --deadline 2s` of a finished run wrote round 0 as `cluster_unreachable`, although `500ms` and `3s` gave the optimum. So did a quarter of 600 clusters
  on 2 cores, in a plain `resume` that then ended 14 s early. `solve --deadline 2s` and an immediate `Run.detach` reported the same outage.
- **Cause.** A first connection that was still being set up counted as an outage, and so did a response that was merely outstanding. All runs of a fleet shared the same 4 s for
  copying. A plain `resume` also [reserved their output twice](fleet-reserve-counted-twice.md).
- **Fix.** `AttachWindow` gives a command the time to connect and to copy, which grows with its start-up time and its clusters. A refused connection ends it.
  If time ends while the leader answers its probes and has failed no call, the stop is `detached`, or `deadline_without_search` for a run that was not submitted yet.
  `run.pb` records the reserve that its deadline already leaves.
- **Tests.** `ExpiredCutoffTest`, `AttachWindowTest` and `DetachedReserveTest.aPlainResumeReservesTheOutputOfAFleetOnce`.
- **Cost.** A silent cluster cannot be told from a slow handshake. It is awaited for 1 s by `solve`, and by `resume` also for twice its start-up time, at most 4 s in all.
  Beside a paused master, `resume --deadline 2s` took 2.2 s instead of 1.4 s on 4 cores; 2.5 s was met.
