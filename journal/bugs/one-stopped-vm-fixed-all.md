# One stopped VM with contradictory rules kept all others in place

Found by a model that tried to break the [placement of stopped VMs](../stopped-vms.md), before its release.

## How it showed

- A stopped VM needed a label that one host has, and its running affinity partner needed a restart. No host was freed, with a bound of 5 hosts where 2 suffice.
- The running partner of a stopped VM that had to stay got no restart host, with exit status 0.
- `resume` of a run of 0.8.0 exited with 0 for a plan that the checkers reject.

## Cause

Any contradiction selected a weaker model for the whole cluster. A VM that had to stay was pinned, and a pin exempts its whole affinity group from restarts.
The outcome of a stored run counted no relocation, and trusted its stored flags.

## Fix

`StoppedVmSelection` bisects to the VMs that contradict a rule, and only those stay. One with an affinity group is reserved on its host instead of being pinned.
The outcome counts a stored run's relocations, and requires a target for each VM on an emptied host.

## Tests

`StoppedVmRunTest.stoppedVmWithContradictoryRulesFixesNoOther`, `runningPartnerOfAStoppedVmThatStaysKeepsItsRestart` and `resumeDoesNotConfirmAnUnsafePlanOfRelease080`.
