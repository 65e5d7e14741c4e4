# Many lists of allowed hosts cost VMs times hosts (open)

- **Found by** a model that tested the limits.
- **Symptom.** 100,000 VMs with their own lists of five hosts and a tolerated failure miss a deadline of 60 s. On 25,000 hosts, such lists exhaust a heap of 2 GiB.
- **Cause.** Each list is a dense bit set over the hosts, and several steps visit every pair of a list and a host.
- **Tried.** The audit of the relaxation, the problem's record and `instance.json` now visit only words or set bits. That is not enough: there was still no result after 80 s, in one run on four cores.
- **Left.** `RestartPlanner.findTarget` scans all hosts for each VM in round 0, and the bit sets are still dense.
- **Test.** `AllowedHostsScaleTest`, which is expected to fail.
