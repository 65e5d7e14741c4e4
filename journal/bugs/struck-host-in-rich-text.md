# A host that was struck through still received VMs

- **Found by** a model that tested input files.
- **Symptom.** Exit status 0 if the name was in an unread sheet of hosts, or struck as rich text.
- **Cause.** Only the cell styles of `--hosts` were read.
- **Fix.** `StruckCells` reads the fonts of text runs, and a sheet that is named for hosts is checked without `--hosts` too.
- **Test.** `UnreadHostsSheetTest.hostInStruckRichTextIsRefused`.
- **Cost.** One more pass over the shared strings.
