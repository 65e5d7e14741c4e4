# A `resume` could lower the proven bound of rounded demands

- **Found by** a model that read the clients' code.
- **Cause.** If the check of a later round's bound did not pass for the exact demands, the result fell back to the arithmetic bound.
- **Fix.** It keeps the bound that the earlier result has proved. `result.pb` names that round, whose claims `verify` checks.
- **Test.** `ResultWithoutTimeTest.anUncheckedBoundForRoundedDemandsKeepsTheOneThatWasProved`.
- **Cost.** One field.
