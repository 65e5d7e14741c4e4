# A sheet of VMs named Nodes was ignored

- **Found by** a model that tested the readers with workbooks and hand-written tables.
- **Symptom.** The hosts that ran its VMs got `power_off`. No release had this bug.
- **Cause.** A sheet that is named as one of hosts was never searched for VMs.
- **Fix.** It is searched if it has the headers for name and current host of the sheet that is read.
- **Test.** `OtherSheetsTest`.
- **Cost.** None against 0.5.0.
