# Stopped VMs were handled after the search

Found by models that tested the input, the limits and the proofs.

## How it showed

- A plan with exit status 0 powered off the only host that accepts a stopped VM, and `apply` failed every night.
- A VM waited on a host whose disk a stopped VM filled, and `verify --full` accepted that.
- `depends_on` allowed an order that overfills the target of a relocation, and a `to_host` had storage only after the moves.
- `apply` made six moves under `--max-moves 1`.
- Estates with disks 70% full ended with exit status 9, although leaving hosts on would do.
- With 15,000 + 4,500 VMs and a window, the result came after 150 s of a 40 s deadline, and SIGTERM did not end the command.
- `check_run.py` accepted a VM's own host as its `to_host`.

## Cause

The search, the order and the replay did not see stopped VMs. A repair with a budget of its own and no timeout followed, and then a choice of targets.

## Fix

They are [items](../stopped-vms.md), and the repair is deleted. For a stored run, both checkers now replay the dependencies with the stopped VMs, test each target before the first move too,
require a target for a VM on an emptied host, and count the relocations toward the limit.

## Tests

`StoppedVmRunTest`, which includes the unsafe plans of 0.8.0; `StoppedVmSearchTest` and `RuleSearchTest` against brute force; `HostRulesRunTest.hostStaysOnIfNoOtherHasStorageForItsStoppedVm`.
