# A backlog of rounds was reported as an outage

- **Found by** a model that fixed the collection of results, by reading.
- **Symptom.** A `resume` that could not copy all rounds before its deadline ended as `cluster_unreachable`, although the cluster responded throughout.
- **Cause.** Only a complete copy counted as a response.
- **Fix.** While the leader answers probes, such a command ends as `detached`, and warns that a `fetch` has the last result.
- **Rejected.** `deadline` as the reason: it has no warning, and says that the result is the run's last.
- **Test.** `BacklogTest`.
- **Cost.** A leader that fails during a backlog, within 4 s of the cutoff, gets this warning and not that of an outage.
