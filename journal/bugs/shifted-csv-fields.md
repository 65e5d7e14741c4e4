# A row with too many fields was accepted

Found by a model that tested the input. In `db,8,49,152,` below `name,cpu,memory,notes`, 49,152 MiB was read as 49. An unquoted list of
groups lost its second name.

**Cause.** Empty surplus fields passed as a trailing delimiter, but a shift moves an empty last value there. A column without a header was
skipped by every check.

**Fix.** `SurplusFields` refuses a row that is wider than others and has a value after the last required column. If all rows are wider than
the header, it refuses them if their unused last column continues a number or a list of groups. `UnnamedColumns` names a column without a
header, so that all checks apply, and refuses one that continues a number or a rule.

**Test.** `RuleValueTest.shiftedOrUnnamedFieldIsRefused`, with the accepted twins in `trailingDelimiterIndexAndRemarkAreHarmless`.

**Cost.** A file in which only some rows end in a delimiter can be refused.
