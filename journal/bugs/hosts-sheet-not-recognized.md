# Sheets of hosts under other names were not compared

- **Found by** a model that tested the readers with workbooks and hand-written tables.
- **Symptom.** VMs moved to a host that such a sheet showed as too small, not responding, `Under maintenance` or in another datacenter.
- **Cause.** Few names of sheets and columns were known, 255.9 did not count as 256, and only clusters were compared.
- **Fix.** More names, a tolerance of 0.3% for the nominal size, and `Datacenter` and `Site` as boundaries.
- **Test.** `UnreadHostsSheetTest`.
- **Cost.** A stretched cluster with two values of `Site` needs an option. Notes and unknown states in such a sheet are still not compared.
