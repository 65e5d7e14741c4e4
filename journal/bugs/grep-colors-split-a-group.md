# The colors of `grep` split a group

- **Found by** a model that tested exports.
- **Symptom.** Two VMs of one anti-affinity group shared a host if one cell came from `grep --color`.
- **Cause.** Its code for erasing a line was not removed, and the semicolon in `01;31` separated a list.
- **Fix.** Both are part of the color code, so the two spellings are refused.
- **Test.** `ColumnEvidenceTest.colorsOfGrepDoNotSplitAGroup`.
- **Cost.** None is known.
