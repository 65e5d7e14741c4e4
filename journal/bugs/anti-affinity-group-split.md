# One anti-affinity group was read as two

Found by a model that tested the input. The pair shared a host if its tags differed in case, if one VM had the group as a tag and the other
in the column, or with a full-width semicolon, a zero-width space, `System.Object[]`, a header merged over two columns or a phonetic run.

**Cause.** A tag's whole text was its group, and passed no check of names. That check kept invisible characters and did not know type names.
A column without a header was skipped. The workbook library appends phonetic runs to inline strings.

**Fix.** `TagGroups` joins tags and columns by the group's name. `LabelChecker.computeKey` defines once which spellings are confusable.
Lists split at full-width separators, and a name of one row that contains another row's group as a word is refused. `UnnamedColumns` refuses
values after a column of rules, and phonetic runs are removed before the sheet is read.

**Test.** `RuleValueTest.groupsThatMayBeOneOrTwoAreRefused` and `spellingsOfOneGroupKeepItsVmsApart`, and the last two tests of
`WorkbookValueTest`.

**Cost.** A workbook with phonetic runs in inline strings is converted first.
