# A stopped VM entered the failure domain of a filtered partner

Found by a model that tested filters with stopped VMs. Release 0.8.0 has the fault too.

## How it showed

`primary` ran on a host that `--exclude current_host=x` removed, and `standby`, in the same spread group, was stopped in another domain.
The plan relocated `standby` into the domain of `primary`, with exit status 0. [The script](../scripts/stopped_vm_filtered_partner.sh.txt) shows it.

## Cause

Only the reader's `FixedMembers` knows the members on filtered hosts and in other clusters, and it restricted only the running VMs.
Stopped VMs got their hosts from `FixedPartners`, which sees one cluster's workload.

## Fix

`FixedMembers.restrictStoppedPartners` removes the domains of those partners from the allowed hosts of the stopped row. If a partner's domain is unknown, or no host is left, the VM stays.
The cost is a list of host names in `instance.json` for each such row. It is no bitmap, so thousands of them on thousands of hosts make that file large (not measured).

## Tests

`StoppedVmRunTest.stoppedVmAvoidsTheDomainOfAFilteredPartner` has filters on the host and on the cluster. Two related faults remain, as expected failures in that class:
`runningVmAvoidsTheDomainOfAFilteredStoppedPartner` and `stoppedVmLeavesTheDomainOfAPartnerOutsideThePlan`.
