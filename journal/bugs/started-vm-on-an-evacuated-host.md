# A VM that was started on an evacuated host gave `all`

- **Found by** a model that tested the fixes of `apply`, before their release.
- **Symptoms.** A pinned stopped VM, which the plan leaves on a host in maintenance, was started after `solve`.
- **Cause.** The goal exempted it by its id alone.
- **Fix.** The exemption ends when the VM starts.
- **Tests.** `ApprovedGoalsTest.aVmThatWasStartedOnTheEvacuatedHostIsNamed`.
