# vSphere: three faults in the test of a target's CPU

Found by a model that compared `--rvtools` with the documents of vSphere.

## How it showed

A suspended VM was relocated from Intel to AMD. A `Max EVC` that is newer than the built-in list forbade every move within an EVC cluster. A VM with 3DNow! moved to a host without it.

## Cause

Only running VMs were tested, a host needed both of its modes to be known, and AMD's modes were one sequence.

## Fix

A suspended VM is tested too, a current mode replaces the maximum, and AMD has three sequences. A VM that cannot leave a host in maintenance is now refused with the rule of vSphere, and not with an `allowed_hosts` that nobody wrote.

## Tests

`RvToolsTest`: the rows with AMD's modes, `suspendedVmNeedsACompatibleCpu` and `vmThatCannotLeaveAHostInMaintenanceIsRefusedWithTheRuleOfVSphere`.
