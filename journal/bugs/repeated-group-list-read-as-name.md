# A repeated list of groups was read as one name

- **Found by** a model that tested the input readers with spreadsheets.
- **Symptom.** Two VMs with `web db` shared hosts with the members of `web` and `db`.
- **Cause.** The test for other separators applied only to a name that one row has.
- **Fix.** A name is also refused if all its words are other groups.
- **Test.** `SheetMistakesTest.sheetIsRefused` and `similarSheetIsAccepted`.
- **Cost.** A group with such a name needs `--literal-value`.
