# `fetch --max-gap` ignored a cluster whose run had continued locally

**Found by** a model that tested the fix that lets `fetch` skip such a run.

**How it showed.** With a gap of 1 in that cluster, `fetch DIR --max-gap 0` exited with 0.

**Cause.** The totals take the limit from the results, and the skipped one kept its former limit.

**Fix.** That result is written again with the new limit and the same plan.

**Test.** `ClusterResumeTest.aFetchAppliesItsLimitOnTheGapToARunThatContinuedLocally`.
