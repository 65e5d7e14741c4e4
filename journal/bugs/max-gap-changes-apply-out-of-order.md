# One directory's `--max-gap` replaced another's by mistake

- **Found by** a model that tested the [limit in the cluster](later-max-gap-stays-in-one-directory.md), before its release.
- **Symptoms.** A `fetch --max-gap 100` into another directory raised a limit of 0 that release 0.5.0 had stored, and set a limit that was lifted to 100 back to 0.
  A limit of 100 that an outage had left unsent later replaced an acknowledged 0. An attached client ignored every new limit.
- **Cause.** The cluster stored one value, which every directory adopted whatever had changed it. A delayed request took its precondition from the status at the time of sending.
  An attached client read the limit once.
- **Fix.** The cluster stores the changes, each of which replaces the limit or only lowers it. `MaxGapSynchronizer.adoptLimit` applies each once, from every status.
  An unsent change of an earlier command only lowers the limit if the cluster has one that its directory has not seen.
- **Rejected.** Dropping such a delayed change. The unseen one may be the earlier of the two, and would then accept a gap that the user has refused since.
- **Tests.** `ClusterMaxGapTest` and `GapChangesTest`.
- **Cost.** Of two limits whose order is unknown the lower applies, even if it was the earlier. Another `resume --max-gap` lifts it.
