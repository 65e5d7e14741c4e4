# A `resume` near the deadline reported a healthy cluster as unreachable

- **Found by** a model that tested the callers, once, and then repeatedly by one that checked records of requests.
- **Symptom.** A `resume` of 100 finished clusters, 7 s before the deadline, wrote round 0 as `cluster_unreachable` and ended 3 s early. Two slow fsyncs did the same to a single run.
- **Cause.** The [reserve](reserve-ignores-size-disk-and-load.md) exceeded the remaining time, so the first call had a timeout that had already expired.
- **Fix.** Collecting the cluster's rounds is as necessary as round 0. While the leader answers its probes, a `resume` has 4 s for that, whatever its cutoff is.
  With its own `--deadline`, it uses only the measured part of the reserve.
- **Rejected.** Ending those 4 s at the deadline, which leaves the fault to a command that starts just before it. Granting all of them under a new `--deadline`,
  which made one of 8 s late by 2.4 s on an overloaded machine.
- **Test.** `ExpiredCutoffTest`.
- **Cost.** Such a command can end up to 4 s later than before, and so after its deadline. An outage costs nothing more.
- **Incomplete.** A model that tested this fix found that `resume --deadline 2s` still gave `cluster_unreachable`, because its cutoff preceded the first connection of a cold client.
  That was [fixed later](short-deadline-precedes-connection.md).
