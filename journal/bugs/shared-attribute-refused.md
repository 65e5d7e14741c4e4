# Row numbers and other attributes of both files were refused

- **Found by** a model that tested the readers with hand-kept sheets.
- **Symptom.** Files that 0.3.0 planned were refused for `Item`, `Unnamed: 0`, `SLA` or `Created` in both, and for a host with `HA Role` = `master`.
- **Cause.** Any numbers under one unknown header in both files counted as a resource, and any master as one of Kubernetes.
- **Fix.** A column is no resource if it numbers the rows of both files, or if each VM would fill the largest host although most hosts have several. `SLA` and `MTU` are attributes, and the master of vSphere HA, vSAN or a Xen pool takes VMs.
- **Test.** `SharedAttributesTest`.
- **Cost.** `Disks`, `Snapshots` or `Risk` in both files still need an option, because a resource could have the same numbers.
