# Terminal characters split a group

- **Found by** a model that tested variants of a sample file.
- **Symptom.** A NUL or a color code in one cell made it another group or host, and a colored `stopped` was planned as running.
- **Cause.** The comparison of spellings removed only format characters.
- **Fix.** It also removes these, so the two spellings are refused. States are parsed without color codes.
- **Test.** `SheetMistakesTest.terminalCharactersHideNoGroupOrState`.
- **Cost.** None.
