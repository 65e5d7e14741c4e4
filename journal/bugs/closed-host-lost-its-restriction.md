# A host returned from maintenance without its restrictions

- **Found by** a model that tested inventories.
- **Symptom.** The only host in Osaka was in maintenance. After it was set to `on` in `next-hosts.csv`, Tokyo's VMs moved to it. Its ratio and its note were lost in the same way.
- **Cause.** Unused columns are checked only for usable hosts, and `next-hosts.csv` does not have them.
- **Fix.** `ClosedHostCells` runs the same checks as if all hosts were on. The cells that fail are listed under `unchecked_cells`, which a usable host must not have.
  Repeating whole columns was rejected, because their meaning depends on other columns that the file lacks.
- **Test.** `NextNightTest.restrictionOfAClosedHostIsRefusedOnceItReturns`.
- **Cost.** One field in `instance.json`, and one more cell to edit when such a host returns.
