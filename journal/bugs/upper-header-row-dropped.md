# The upper row of a header was dropped with its rule

Found by a model that tested the input. `group` below `Anti-affinity` and `move` below `Do not` were unused columns, so the pair shared a
host and the protected VM moved.

**Cause.** A lower row with all required columns was taken alone, because the row above may be a title.

**Fix.** `TwoRowHeader.completesRule` joins the two if only the joined text is the header of an optional column, a rule or a host's state.

**Test.** `RuleValueTest.upperHeaderRowCompletesARuleButATitleDoesNot` and `spellingsOfOneGroupKeepItsVmsApart`.

**Cost.** None.
