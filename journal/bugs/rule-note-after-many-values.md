# A rule in a note was missed after 30 other texts

- **Found by** a model that tested the input readers with spreadsheets.
- **Symptom.** A VM with `do not migrate` under `Custom Attributes` in row 52 was moved.
- **Cause.** A column with more than 30 values counted as identifiers, unless its header named notes.
- **Fix.** Every distinct text is tested.
- **Test.** `SheetMistakesTest.ruleIsFoundAfterManyOtherTexts`.
- **Cost.** Reading takes time for each distinct text of an unused column.
