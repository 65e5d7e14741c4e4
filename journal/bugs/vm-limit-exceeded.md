# A limit on the VMs of a host was exceeded

- **Found by** a model that tested real exports against the fixed input readers.
- **Symptom.** 30 copies of one row went to a host with `Max VMs` 10. A limit that was not reached was missing from `next-hosts.csv`, and exceeded in the next run.
- **Cause.** The column was refused only if the VM table had more rows than the limit.
- **Fix.** An unused limit is always refused. The message shows how to plan it as a resource.
- **Test.** `HostCapacitiesTest.columnThatMayBeACapacityIsRefusedUntilAnOptionSettlesIt`.
- **Cost.** A limit that no plan can reach needs an option too.
