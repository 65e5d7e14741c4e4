# Sheets of rules were missed, and refused after they were copied

- **Found by** a model that tested the readers with workbooks and hand-written tables.
- **Symptom.** VMs that a sheet kept apart shared a host: in a workbook of RVTools, beside an empty group column, or with the kind of rule under `Type`. A rule that was copied under another header was still refused.
- **Cause.** Only headers were compared, and every sheet beside vInfo was skipped.
- **Fix.** `UnreadRulesSheet` compares the sheet with the rules that were read, and tests the values of `Type`. Only RVTools' own sheets are skipped.
- **Test.** `OtherSheetsTest`.
- **Cost.** A rule under `Type` counts as copied once each of its VMs has any group of that kind.
