# A stopped VM's `root_gb` was not counted

- **Found by** a model that tested the fixed input readers.
- **Symptom.** With the resource `root_gb`, `local_gb` or `provisioned_gb`, a host got 1,300 of 1,000.
- **Cause.** A stopped VM kept only the resources whose names were on a list.
- **Fix.** The default is inverted: it keeps every resource with a size unit, in its capacity, name or header, unless that is known to be memory or traffic.
- **Test.** `StorageResourceTest`.
- **Cost.** Memory under an unknown name is reserved for stopped VMs too. Storage with neither a unit nor a known name is still not (`KnownInputIssueTest`).
