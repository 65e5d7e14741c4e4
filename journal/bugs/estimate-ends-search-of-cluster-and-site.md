# The estimate of the output left a cluster or a site no time for a search

- **Found by** a model that reviewed the design.
- **Symptom.** 30,000 VMs on a cluster with 20 s ended as `not_searched` after 12.5 s. Inputs with several clusters did the same.
- **Cause.** Only a single local run measured its output. The others reserved the estimate, however short the deadline was.
- **Fix.** [Every backend and each cluster of a site stages a result](../staged-result.md#clusters-sites-and-a-better-last-round). A client tells the leader the measured end of the search.
- **Test.** `ClusterShareTest` and `StagedResultTest.anEstimateThatExceedsTheDeadlineLeavesTheSearchOfASiteItsTime`.
- **Cost.** The new call `LimitSearch`, which a leader of release 0.8.0 refuses without harm. A client repeats its output about ten times if that may exceed a tenth of the deadline.
