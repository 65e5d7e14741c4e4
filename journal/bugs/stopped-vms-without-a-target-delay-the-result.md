# Stopped VMs without a target delayed the result by minutes

**Found by** a model that tested the exit statuses.

**How it showed.** With 20,000 stopped VMs of one anti-affinity group and 3,300 hosts, `solve --deadline 30s` took 625 s, and SIGTERM did not end it.

**Cause.** After the search, each stopped VM without a target was tested against every host, in each of four strategies. The audit of `unplanned.csv` did the same, and
went through the group's members in each test.

**Fix.** `TargetBounds` records the most storage that is free, overall and on the hosts that a VM's groups allow, whenever a VM finds no target. Later VMs above a bound
are not tested. A failed scan leaves the round-robin order unchanged, so all targets stay the same. The audit keeps sets of hosts for each group, and first removes the
hosts that lack the least demand of the VMs without a target. The same run now takes 27 s.

**Failed attempt.** With only the planner fixed, the run still exceeded 60 s, in the audit.

**Limit.** VMs whose groups all differ, or which lack different kinds of storage, can still be tested against every host.

**Tests.** `UnplannedAuditTest.vmsWithoutATargetAreNotTestedAgainstEveryHost` counts allocated bytes. `auditRejectsARemovedTarget` shows that the audit is as strict.
