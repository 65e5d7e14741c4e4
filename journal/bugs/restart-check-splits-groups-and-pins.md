# The restart check of `apply` did not merge affinity groups and pins

- **Found by** a model that tested the fixes of `apply`. Release 0.8.0 does not have the bug.
- **Symptoms.** With `--tolerate-failures 1`, `apply` powered off the only host on which a whole affinity group could restart, and exited with 0. With two pinned VMs on one host, it powered no host off, and exited with 4.
- **Cause.** `RestartCheck` built its workload with the inventory's options. Since an observation gives each VM its own item, the members of a group restarted on different hosts, and two pins on one host looked like a conflict.
- **Fix.** That workload is no observation, as in `ReplanInput`. If its rules contradict each other, the restarts count as not found, and the hosts stay on.
- **Tests.** `RestartCheckTest.aHostStaysOnIfNoOtherCanRestartAWholeAffinityGroup` and `twoPinnedVmsOnOneHostKeepNoHostOn`.
