# A capacity in words dropped its resource

- **Found by** a model that tested the columns of both files.
- **Symptom.** With `10GbE` or `SSD 2TB` in the hosts file, `network` or `disk` was not planned, with exit status 0.
- **Cause.** A column without a readable number counted as a description.
- **Fix.** Under the header of a resource, a size or a link speed among other words counts as a quantity. It is refused if the resource is not planned, or if it is below `--host`.
- **Test.** `SharedResourcesTest.unplannedResourceIsRefused`, `describedCapacityIsRefusedOnlyBelowTheHostOption`.
- **Cost.** A list of drives such as `SSD 4 x 1TB` needs `--hosts-ignore-column`.
