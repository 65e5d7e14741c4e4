# A stopped VM with a group got a target or none by the order of the rows

Found by a model that tested the [search for targets](storage-missing-depends-on-row-order.md).

- **Symptom.** A small VM took the only host that a large one's anti-affinity group allowed. The large one had no `to_host`, with exit status 0.
- **Cause.** The search ran only if a missing target blocked the plan, and omitted the other VMs.
- **Fix.** Any missing target starts a search for all VMs that have a possible host. The narrower searches follow if it fails.
- **Tests.** `RelocationTargetTest.vmGetsTheOnlyHostThatItsGroupAllows` and `vmThatNoHostAllowsDoesNotPreventTheSearchForOthers`. Both failed before.
