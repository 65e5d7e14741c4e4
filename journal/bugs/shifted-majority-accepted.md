# Shifted rows passed if they were the majority

- **Found by** a model that tested real exports against the fixed input readers.
- **Symptom.** Under a header with a trailing delimiter, `a,1,5,200,` was read with memory 5 instead of 200.
- **Cause.** Rows as wide as the header were trusted if most rows were, so that one row could lack the trailing delimiter.
- **Fix.** Such rows are compared with the narrower ones, and refused if a number or a list of groups may have been split.
- **Test.** `RuleValueTest.shiftedOrUnnamedFieldIsRefused` and `oneRowMayLackTheTrailingDelimiter`.
- **Cost.** A file with mixed row widths whose last two columns are integers, the last one optional, is refused.
