# The `resume` of a final result did not store a new `--cluster`

- **Found by** a model that read the code of `resume`.
- **Symptom.** The command found its run at the new addresses, but the next one used the former.
- **Cause.** Only a `resume` that continued the search stored them.
- **Fix.** The check of a final result stores them too, once that cluster has reported the run.
- **Test.** `ClusterMaxGapTest.theResumeOfAFinalResultStoresTheClusterThatHasItsLimit`.
- **Cost.** None.
