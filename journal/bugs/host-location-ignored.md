# A VM moved to another location

- **Found by** a model that tested spreadsheets as operators keep them.
- **Symptom.** `Site Name` and `Location` in the hosts file had no effect, even under `--include Location=Tokyo`.
- **Cause.** The two files had separate lists of headers.
- **Fix.** `HostZones` compares locations up to the rack, and a filter on one also selects hosts.
- **Test.** `HostSheetsTest.filterOnALocationSelectsHosts`, `columnThatMayRestrictAHostIsRefused`.
- **Cost.** Rooms, and racks in an unknown notation, need `--hosts-ignore-column`.
