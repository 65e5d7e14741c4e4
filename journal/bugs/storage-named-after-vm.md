# Storage named `vm_space` counted as slots

- **Found by** a model that tested the latest changes of the input readers.
- **Symptom.** Stopped VMs were not charged for `vm_space` or `instance_store`, so 180 went to a host of 100.
- **Cause.** Any word `vm` or `instance` in a name made the resource a count of running VMs.
- **Fix.** The singular does so only alone or with a word such as `count`. No word for a device or slot does beside `space`, `store` or `scratch`.
- **Test.** `StorageResourceTest`.
- **Cost.** A transient resource with such a name is charged until its name starts with `running_`.
