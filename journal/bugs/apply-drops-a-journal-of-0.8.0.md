# `apply` dropped a night that 0.8.0 had begun

- **Found by** a model that ran random upgrades.
- **Symptoms.** It reported that nothing was done, although a VM had moved. A host stayed disabled and a group split.
- **Cause.** The outcome of the stored plan is now `storage_missing`, and the journal of a refused cluster was never read.
- **Fix.** A cluster that the journal has begun is not refused. If `resume` has replaced its result, `apply` says so, where it had reported that nothing was done.
- **Tests.** `StoredJournalTest.aBegunPlanContinuesAlthoughItsOutcomeIsNoLongerExecutable`.
