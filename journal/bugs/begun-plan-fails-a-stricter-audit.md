# A plan that release 0.8.0 had begun failed the stricter audit

- **Found by** a model that tested the fix of the [false status](apply-reports-all-for-a-dropped-goal.md), before its release.
- **Symptoms.** Each `apply` exited with 1, and a disabled host stayed so.
- **Cause.** `verify` now rejects a relocation that gets its storage only after another move, although `apply` orders it safely.
- **Fix.** A result of that release to which the journal is bound is read from its record, without the audit of its files.
- **Tests.** `StoredJournalTest.aBegunPlanContinuesAlthoughVerifyNowRejectsItsRelocation`.
