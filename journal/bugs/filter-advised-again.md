# A refusal advised the filter that was given

- **Found by** a model that tested the input readers with spreadsheets.
- **Symptom.** With `--include Site=Osaka`, the refusal of `Site` advised `--include`.
- **Cause.** `--hosts` listed both sites without that column, so both stayed planned.
- **Fix.** The message then says that `--hosts` needs the column.
- **Test.** `SheetMistakesTest.filterThatLeavesBothSitesPlannedIsNotAdvisedAgain`.
- **Cost.** None.
