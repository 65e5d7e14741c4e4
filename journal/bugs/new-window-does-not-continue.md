# A new window did not start the moves that the old one had skipped

- **Found by** a model that tested release 0.8.0 through its drivers.
- **Symptoms.** An evacuation stayed undone in every later `apply`.
- **Cause.** The journal restored the moves as skipped, and only a host that was to be powered off asked for a further plan.
- **Fix.** A new window, and the `apply` that follows an end, make the skipped and failed moves pending again.
- **Tests.** `ApprovedGoalsTest.aNewWindowStartsTheSkippedMovesWithoutAFurtherPlan`.
