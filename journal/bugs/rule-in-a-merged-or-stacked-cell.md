# A rule was lost in a wide cell or a tall header

- **Found by** a model that fixed the input readers, in its own probes.
- **Symptom.** A value that was merged across columns left the second one empty. `Do`, `not` and `move` in three rows were the header `move`.
- **Cause.** `MergedCells` handled only rows, and `TwoRowHeader` sees two rows at a time.
- **Fix.** A covered cell has an error value, which every column that is read refuses. Repeating the value would turn notes into groups. `StackedHeader` joins up to four rows where that gives a rule.
- **Test.** `WorkbookValueTest.cellThatIsMergedIntoAColumnOfRulesIsRefused`, `RuleValueTest.headerOfThreeRowsKeepsItsRule`.
- **Cost.** A note that is merged into a column which may carry a rule or role, such as `owner`, is refused.
