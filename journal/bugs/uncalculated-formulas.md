# Uncalculated formulas were read as 0, or as no pin

Found by a model that tested the input. A saved `0.0`, or a recalculation that the sheet requested, gave demands of 0. A formula without a
value under `Do not move` let the VM move.

**Cause.** The saved text was compared with `0`, only the workbook's `calcPr` was read, and the marker of such a formula was ordinary text
to the readers of rules and roles.

**Fix.** Every spelling of zero counts, and so does `sheetCalcPr`. Without any calculation settings, `0.0` is refused too. `RuleColumns.listCheckedColumns`, through which all rules and roles get
their columns, refuses the marker, as does the check of unused columns with the header of a rule.

**Test.** The first four tests of `WorkbookValueTest`.

**Cost.** A formula that such a library did evaluate to `0.0` is refused until a spreadsheet saves the file. Descriptive columns may still have such formulas.
