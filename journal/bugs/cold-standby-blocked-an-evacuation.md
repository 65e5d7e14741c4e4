# A cold standby of a full spread group blocked an evacuation

- **Found by** a model that tested stopped VMs.
- **Symptom.** With two racks and two running members, a stopped third on a host in maintenance gave exit status 9 on empty disks.
- **Cause.** A member that loses its group was pinned, which a host in maintenance does not allow.
- **Fix.** It may move within its failure domain, which changes nothing for the group. Two related leads are no faults.
  If three members of an anti-affinity group have two hosts left and none shares one yet, status 7 is right: any plan would break a rule that holds.
  And a member may enter the host of one that has lost its group, but only if the member that was there leaves, so the violation has not grown at the end. During the moves, a spread group can have one more member in that domain.
- **Tests.** `StoppedVmRunTest.standbyOfAFullSpreadGroupIsEvacuatedWithinItsDomain`.
