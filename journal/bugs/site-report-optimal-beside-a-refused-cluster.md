# A site's report said "proven optimal" although a cluster had no plan

Found by a model that compared the reports with `result.json`, whose status was `feasible`.

- **Cause.** The heading tested only the gap of the planned clusters.
- **Fix.** It counts the clusters without a plan instead of stating a gap.
- **Test.** `ExitStatusTest.anInfeasibleClusterLeavesTheOthersTheirPlans`, whose new assertion failed before.
