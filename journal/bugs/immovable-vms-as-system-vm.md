# Immovable VMs were taken for a system VM

- **Found by** a model that tested the refusals of the readers.
- **Symptom.** A complete RVTools export with one disconnected host was refused, with the advice to shrink every host by that one's load.
- **Cause.** An immovable row has no demands, so `ReportedLoads` found its host's `vRAM` unexplained.
- **Fix.** The total of a host with an immovable row is not compared. That host accepts no VMs.
- **Test.** `HostComparisonTest.immovableVmIsNoSystemVm`.
- **Cost.** None. Once such a host returns, it gets the largest system VM of its cluster.
