# VMs and rules in another sheet were ignored

- **Found by** a model that tested the readers with hand-kept sheets.
- **Symptom.** A sheet `VM, vCPU, RAM, Host` beside `name, cpu, memory, current_host` was not noticed, so hosts under its VMs were powered off. A sheet of names and anti-affinity groups was lost.
- **Cause.** Another sheet was compared only if it had the headers of the one that was read.
- **Fix.** The usual synonyms count too. A column of pins or groups that only another sheet has is refused if it restricts a VM to place.
- **Test.** `OtherSheetsTest`.
- **Cost.** An outdated sheet needs `--empty-value "sheet NAME"`. A workbook without current hosts is also opened a second time.
