# The second night overloaded a host with a system VM

- **Found by** a model that read the hosts reader.
- **Symptom.** VMs grew between two nights. With the RVTools export they were refused, because an unlisted VM of 32 GiB left no room. With `next-hosts.csv` they were planned.
  A host that was off got no room for that VM on any night.
- **Cause.** The VM's memory was derived from `vRAM` and then discarded.
- **Fix.** Each host's record keeps it, also in a refused cluster, and `next-hosts.csv` has it as `system_vm_memory_mib`. Repeating `vRAM` would not do, since every move outdates it.
  A host without a value is checked with the largest of its cluster.
- **Test.** `NextNightTest.memoryOfASystemVmIsCheckedOnEveryNight` and the three tests after it.
- **Cost.** One field in `instance.json`. A run of 0.4.0 verifies as before, and its `next-hosts.csv` stays without the column.
