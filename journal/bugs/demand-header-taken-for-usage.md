# Memory was not planned although both files had it

- **Found by** a model that tested inventories.
- **Symptom.** With `Allocated memory (GB)` in the VM table and `Installed RAM (GB)` in the hosts file, a host got 400 of 256, with exit status 0. So it went for `vRAM`, `ProvisionedSpaceGB` and `Disk size`.
  The advised `--hosts-column "Memory size=memorytotal"` skipped the check for different units.
- **Cause.** The words that mark a usage in a hosts file also exempted the VM table's headers, where they mark a demand. `Disk size` was read as `disks`. The units were checked only under the usual names.
- **Fix.** `ResourceFamily.findByDemand` classifies the VM table's headers, for both checks.
- **Test.** `HostSettingsTest.demandAndCapacityUnderOtherHeadersAreRefused`, `resourceThatOnlyMentionsMemoryIsCheckedForItsUnit`.
- **Cost.** Such a pair of columns needs an option also if it is meant to stay unplanned.
