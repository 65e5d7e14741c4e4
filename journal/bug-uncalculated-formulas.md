# Uncalculated formulas were read as 0, or as no pin

Found by a model that tested the input. A saved `0.0`, or a recalculation that the sheet requested, gave demands of 0. A formula without a
value under `Do not move` let the VM move.

**Cause.** The saved text was compared with `0`, only the workbook's `calcPr` was read, and the marker of such a formula was ordinary text
to the readers of rules and roles.

**Fix.** Every spelling of zero counts, and so does `sheetCalcPr`. `RuleColumns.listCheckedColumns`, through which all rules and roles get
their columns, refuses the marker, as does the check of unused columns with the header of a rule.

**Test.** The first three tests of `WorkbookValueTest`.

**Cost.** None. Descriptive columns may still have such formulas.
