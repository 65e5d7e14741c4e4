# A group's member outside the plan restricted restarts

Found by models that tested earlier fixes. Both faults needed `--tolerate-failures 1`.

## How it showed

- A spread partner on a host that is disconnected, filtered or off kept the other members from restarting in its domain. The cluster was refused, or its plan and its bound had a host too many.
- A stopped VM stayed because its rules contradicted others, and the search moved its running affinity partner. The plan had exit status 9, although another move would have done.

## Cause

The model had two ways to confine a VM: `allowed_hosts`, which also binds its restart, and a pin, which exempts it from one. The first case used the former, and the second could use neither.

## Fix

A VM has `placement_hosts`, which bind only its final host. They are part of the `FailureRules`, like spread groups, so the repair on concrete hosts meets them and the relaxation ignores them.
`verify`, `check_run.py` and `apply` check them. Without a tolerated failure the reader still narrows `allowed_hosts`, which keeps the stronger bound.

The other design kept the narrow set in the host types and gave the restart a wider one. Its bound is stronger, but the markers, the reservation and the standby item all argue from "a restart has the item's restriction",
in the model and in both checkers. It was not built: a mistake there is a false bound, while a mistake here is a plan that the checks reject.

The cost is a weaker bound where such a partner really needs a further host. On 600 and 80 VMs with spread groups and 4 and 2 disconnected hosts, both versions proved 24 and 6 hosts optimal, with 182 moves for 188 and 14 for 14.
A stopped VM that follows a running affinity partner in a restart is still confined by its own outside partners.

## Tests

`KnownInputIssueTest.restartMayUseTheDomainOfAMemberOutsideThePlan`, `StoppedVmRunTest.stoppedPartnerOnAHostThatIsOffHindersNoRestart` and `partnerThatNeedsARestartKeepsTheHostOfAStoppedVm`, which were expected to fail.
`RuleSearchTest` compares confined items with brute force, and `FixedPartnerTest` executes such a plan.
