# With a cluster's own `tolerate_failures`, the partner of a stopped VM got no restart

Found by a model that read the code.

## How it showed

A stopped VM that must stay pinned its running affinity partner, which was then exempt from the restarts. `--tolerate-failures 1` did not do that, but the same rule in the schema did.

## Cause

`StoppedVms` read the option instead of the cluster's policy. `AddedHosts` did so for `spare_hosts`, and refused the next night's hosts file if a plan had added such a spare.

## Fix

Both read the cluster's policy. `AddedHosts` finds it by the cluster's plain name, so a cluster that needs its datacenter in its name still uses the option.

## Tests

`StoppedVmRunTest.runningPartnerOfAStoppedVmThatStaysKeepsItsRestart` has both forms. `NextNightTest.addedSpareOfAClusterPolicyNeedsNoEdit`.
