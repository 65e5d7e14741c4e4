# Open: the totals and `status` state different stop reasons

Found by a model that tested plans and result files.

- **Symptom.** `deadline` in `result.json`, and `deadline_without_search` in `status`. Each is true of one cluster, and the `outcome` is right.
- **Cause.** The totals rank the stops by whether they have a cause, and `status` by state.
- **Why it is open.** No fix was tried in code. `verify` compares stored totals byte for byte, so another ranking there needs a new format. The same ranking in `status` would put `max_rounds` beside the state `cancelled`.
- **Test.** `FleetFailureTest.theTotalsHaveTheStopReasonOfTheStatus`, an expected failure.
