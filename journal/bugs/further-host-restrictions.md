# VMs moved to reserved, retired and unreachable hosts

- **Found by** a model that tested spreadsheets, and one that followed its leads.
- **Symptom.** `Reserved by`, `Maintenance end`, `Retired on`, `Monitoring status` = `down` and `HA State` = `unknown` had no effect. `Dedicated to` = `shared` was refused.
- **Cause.** Only one spelling of each such header was known, and the headers of monitors and failover agents counted as features.
- **Fix.** `HostHints` refuses them, and accepts the words for no reservation.
- **Test.** `HostSheetsTest.columnThatMayRestrictAHostIsRefused`, `descriptiveColumnIsAccepted`.
- **Cost.** A failed monitoring agent on a usable host needs `--hosts-ignore-column`.
