# The search moved the running partner of a stopped VM that stays

Found by a model that tried to break [the fix that selects the stopped VMs that stay](one-stopped-vm-fixed-all.md).

## How it showed

A stopped VM had to stay on an overloaded host. The search moved its running affinity partner, although an unrelated VM would have done, and the night ended with exit status 9. 0.8.0 split the group too, with a warning and exit status 0.

## Cause

A pin exempts its whole affinity group from restarts, so that fix only reserved the stopped VM's storage. Nothing then kept the partner there.

## Fix

Without a tolerated failure there are no restarts, so the VM is pinned again.

With one, the partner needs a fixed host in the placement and free hosts for its restart. That came with [a later fix](outside-partner-restricts-restarts.md).

## Tests

`StoppedVmRunTest.runningPartnerOfAStoppedVmThatStaysKeepsItsHost` and `partnerThatNeedsARestartKeepsTheHostOfAStoppedVm`.
