# Rules and host states in cell comments were ignored

- **Found by** a model that tested columns.
- **Symptom.** A VM with the comment `Do not move: USB dongle` was moved with exit status 0. A host with the comment `in maintenance` could receive VMs.
- **Cause.** The workbook library does not expose comments.
- **Fix.** `WorkbookParts` reads the comments of the selected sheet, and `CellComments` refuses one that restricts a VM or a host further than its row does. A first version tested every cell of a host for a state, and any quantity near `only`. It refused `unreachable` on the address of a console and `only for VMs above 32 GB`, so both tests were narrowed.
- **Test.** `CellCommentsTest` and `KnownInputIssueTest.ruleInACellCommentIsRefused`. The workbooks were written by libraries, not by Excel.
- **Cost.** An outdated comment needs `--empty-value "comment NAME"`.
- **Still open.** A comment in unknown words has the twin of any other remark. A formula without a value under `Notes` may be a link, and a conditional format may strike no cell; telling them apart takes a calculation. See `KnownInputIssueTest.restrictionThatNeedsInterpretationIsRefused`.
