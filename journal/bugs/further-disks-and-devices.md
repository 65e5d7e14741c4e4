# Further disks and devices of a VM were ignored

- **Found by** a model that tested the input readers with spreadsheets.
- **Symptom.** `Disk 2` beside `Disk` was not counted, and a VM with `GPU` = A100 moved to a host without one, with exit status 0.
- **Cause.** Both were descriptive columns.
- **Fix.** A numbered or qualified disk beside a planned one is refused, unless the planned column is the sum of all. A named device is refused for a VM that may move, unless a GPU resource is planned and all VMs have one model.
- **Test.** `UnreadDemandsTest`.
- **Cost.** Disks on other storage, and devices that every host has, need `--ignore-column`.
