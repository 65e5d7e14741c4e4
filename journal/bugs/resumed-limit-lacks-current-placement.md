# `resume --max-moves` found no plan although the current placement was valid

- **Found by** a model that tried to break that option before its release.
- **Symptom.** A limit below every row of the trade-offs gave status 1.
- **Cause.** It selected only among the stored plans.
- **Fix.** In that case it adds the plans of the shortest repair under the new limit, which include the current placement.
- **Test.** `NeedlessMovesTest.aLimitBelowAllStoredPlansGetsTheValidCurrentPlacement`.
