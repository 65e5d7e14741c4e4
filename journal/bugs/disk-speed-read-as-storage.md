# A stopped VM was charged its disk speed

- **Found by** a model that tested the input readers.
- **Symptom.** With the resources `disk_speed` and `disk_space`, a stopped VM gave exit status 9 beside 3,700 of 4,000 free space.
- **Cause.** Any resource with `disk` or `storage` in its name was storage, unless the name had `iops`, `read` or `write`.
- **Fix.** `StorageResource` decides by the capacity's unit. Without one, the last noun of the name or header decides: `high_speed_disk` is storage, and `disk_speed` is not.
- **Test.** `StorageResourceTest`.
- **Cost.** None.
