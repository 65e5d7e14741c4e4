# A plan from an RVTools export gave up HA's failover capacity

Found by a model that read the manual of 0.8.0.

## How it showed

With `--rvtools`, a cluster with admission control was packed onto one host with exit status 0.

## Cause

The sheet vCluster was on the list of ignored sheets.

## Fix

The sheet is read, and such a cluster is refused until the user's rules keep as many failures as its `Failover Level`.

Deriving the rule was rejected. The export does not say whether HA counts slots, a percentage or dedicated hosts, and it counts reservations, while `--tolerate-failures`
counts whole demands. Any default would be a guess, and would refuse a busy cluster with exit status 7 for a rule that its user never wrote.
The cost is one more decision at the first run. The rules between VMs and hosts are in no sheet, so they stay a known issue.

The first version missed a cluster whose name needs its vCenter, if only vHost named it. A model that tested the fix found that.

## Tests

`RvToolsTest.clusterWithAdmissionControlNeedsARuleThatKeepsItsFailoverCapacity`, and `RvToolsMissingRuleTest.planKeepsTheFailoverCapacityOfHa`, which was an expected failure.
