# With `--rvtools`, `apply` powered off a tenant's VM that had an agent's name

- **Found by** a model that read the records of release 0.8.0.
- **Symptoms.** A VM `vCLS-shop` with 8 CPUs counted as an agent, so its host counted as empty and was powered off.
- **Cause.** The name alone decided, and a tenant chooses it. The earlier fix left `--rvtools` out, because such an inventory has no `state` that marks the real vCLS VMs.
- **Fix.** A vCLS VM must also have at most 1 CPU and 256 MiB, in `solve` too. In an inventory, another known name needs the pool `ESX Agents`, `--agent` or its host's name within its own. Otherwise the VM is pinned, which is safe whether it is an agent or not.
  Trusting the agents of the approved plan was rejected: `solve` finds them by the same name, and vSphere replaces its vCLS VMs.
- **Tests.** `ObservationTest.withRvtoolsATenantsVmWithTheNameOfAnAgentOccupiesItsHost`.
- **Cost.** A real agent without such evidence keeps its host on until `--agent` declares it. A VM that copies both the name and the size of a vCLS VM still counts as one.
