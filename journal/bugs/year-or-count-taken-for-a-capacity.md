# Years and counts of parts were taken for capacities

- **Found by** a model that tested ordinary nightly inputs.
- **Symptom.** With `--host disk=8000` and no such column, `Purchased` = 2021, `PSUs` = 2 and `RAID` = 5 were refused. So was a count under `Disks` in both files.
- **Cause.** Any number under an unknown header was a possible size in gigabytes or terabytes.
- **Fix.** `HardwareNumbers` recognizes years by their range, and small numbers under a plural or the name of a part. The VMs' current usage cannot decide it, since they fit 2 TB too.
- **Test.** `HostDescriptionsTest.columnOfTheHostsIsJudgedByItsValues`, `smallNumberThatMayBeACapacityIsRefused`.
- **Cost.** Capacities without a unit are not noticed if all are from 2001 to 2039 under an unknown header, or whole terabytes under a plural such as `SSDs`.
