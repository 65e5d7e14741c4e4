# A filter hid a member of a group, and a disconnected member refused its cluster

Found by a model that tested the input.

## How it showed

With `--exclude current_host=esx1`, the partner of a VM on that host moved into its rack, with exit status 0. If the host was disconnected instead, the whole cluster was refused.

## Cause

The rows on hosts that are not planned were dropped before the groups were read. Members that stayed as unplanned rows were only checked, and only within their own cluster.

## Fix

`FixedMembers` has every running member that no plan places, in any cluster, and removes the hosts of its domain from its partners. Only a group that cannot hold is refused.

The restriction is an `allowed_hosts`, so such a partner also neither restarts in that domain nor gets an added host.

A second model found that the list lost a host while `apply` had it disabled, and that two filtered hosts of one name shared a domain. Both are fixed. The restarts remain a known issue: they need a restriction that binds only the final placement.

## Tests

`FailureRuleInputTest.partnerOfAMemberThatIsLeftAloneAvoidsItsDomain`, `groupThatAFilteredMemberBreaksIsRefused` and `filteredMemberThatCannotConflictRestrictsNothing`.
