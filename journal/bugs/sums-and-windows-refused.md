# Sums, maintenance windows and removed VMs were refused

- **Found by** a model that tested input files.
- **Symptom.** Workbooks that 0.5.0 accepted ended with exit status 2.
- **Cause.** Sums were recognized only for plain numbers of all rows, any header with `maint` showed a maintenance, and `Removed VMs` was unknown.
- **Fix.** Sums may have units, and a third of them may be lower than the rows. A window is no maintenance.
- **Test.** `UnreadHostsSheetTest` and `OtherSheetsTest`.
- **Cost.** Small hosts of different sizes pass as sums if two thirds are exactly full and the others overloaded.
