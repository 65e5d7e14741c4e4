# A booted host made every inventory unusable

- **Found by** a model that tested release 0.8.0 through its drivers.
- **Symptoms.** A host that a label, a size or `--min-hosts` needed was powered on and never enabled, and the next night was refused. A pinned VM on a host in maintenance and a VM named `Total` stopped a cluster in the same way.
- **Cause.** A booted host is still disabled. The inventory that was to confirm its boot had to pass the checks of a plan's input. The tutorial's platform hid this by showing the host as on.
- **Fix.** An observation builds its instance only on demand, and the reader looks for no totals or oversize VMs in it. The tutorial's platform and the dry run show a booted host as in maintenance.
- **Tests.** `InventoryConditionsTest.aHostThatARuleNeedsIsEnabledAfterItsBootAlsoAcrossAKill` and the two tests after it.
