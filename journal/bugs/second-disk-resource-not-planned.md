# A second resource of the disks was not planned

- **Found by** a model that tested the columns of both files.
- **Symptom.** `disk_speed`, or `hdd` beside `ssd`, was in both files and was overloaded with exit status 0.
- **Cause.** Every speed counted as an attribute, and one planned kind of storage exempted all others.
- **Fix.** A disk's rate is a resource of its own. A further storage column with one header in both files is refused too, as are `slots` and a `Port speed` in which the VMs differ.
- **Test.** `SharedResourcesTest.unplannedResourceIsRefused`, `columnWithoutACapacityIsAccepted`.
- **Cost.** `Disk speed` in revolutions, in both files, needs `--hosts-ignore-column`.
