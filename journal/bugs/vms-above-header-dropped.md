# VMs above the header were dropped

- **Found by** a model that tested the input readers with spreadsheets.
- **Symptom.** After a sort that included the header, the VMs above it were in no plan, and their hosts were powered off.
- **Cause.** Every row above the header was skipped as a title.
- **Fix.** A row above the header is refused if it has a demand and a host, or all demands and a name like those below. Totals and captions are still skipped.
- **Test.** `SheetMistakesTest.sheetIsRefused` and `similarSheetIsAccepted`.
- **Cost.** A row of settings with a label of one word and a number under every resource must be deleted, or get a colon.
