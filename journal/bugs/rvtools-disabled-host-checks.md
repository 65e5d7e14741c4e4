# `--rvtools` disabled the checks of any hosts file

- **Found by** a model that tested inventories.
- **Symptom.** Beside a vInfo sheet, `Hardware` = "R640 with 256 GB RAM" and two values of `DC` had no effect. Under any options, neither had `VM slots` = `4/5`.
- **Cause.** The exemptions for the known columns of vHost tested the option, not the table. A limit on VMs had to be a plain number.
- **Fix.** They apply only to a table with vHost's capacities. Any limit that starts with a digit is refused.
- **Test.** `HostSettingsTest.hostsFileBesideAVInfoSheetHasTheUsualChecks`, `hostsFileBesideAVInfoSheetMayHaveUnknownColumns`.
- **Cost.** None beyond the refusals that such a file gets without `--rvtools`.
