# Rounded demands overloaded a host during moves or beside a stopped VM

- **Found by** a model that reviewed the rounding. Another reproduced it with `solve`.
- **Symptom.** A move, a restart after a host failure or a relocated stopped VM exceeded a host by about 1e-8 of its size.
- **Cause.** The demands of an item that fills a host, and those near fractions, are rounded down. The arguments for that covered neither the headroom, nor a part of an affinity group on another host, nor the storage of stopped VMs.
- **Fix.** The ordering knows the deficit of each VM of such an item, and adds it wherever the item is not alone on a host. The search for restarts subtracts it too. Free storage is computed from the exact demands. `solve`, `verify` and `check_run.py` replay the moves with the exact demands.
- **Rejected.** Lowering every load limit by the deficits, but not below the usable capacity. Without headroom, a member of a split group still overloaded its host.
- **Test.** `UnplannedRowRunTest.movesFitTheExactDemandsOfAnItemThatFillsAHost` and `stoppedVmOverfillsNoHost`; `ExactDemandsTest.failureIsAbsorbedOnlyWithinTheExactLoadLimit`.
- **Cost.** `VmRecord` has the optional field `deficits`. Runs of earlier releases have no exact demands, and are checked as before.
