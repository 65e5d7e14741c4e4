# Stopped VMs that contradict a rule made reading quadratic

- **Found by** a model that tested deadlines.
- **Symptom.** 24,000 VMs with 1,000 cold standbys, each in a group of three with two allowed hosts, took 120 s under a deadline of 45 s.
- **Cause.** Each such VM cost about three tests. A test scanned all VMs, and built a workload with all hosts and all pinned VMs.
- **Fix.** A group is oversize if its members have too few hosts between them, which needs no test. Any other test takes its VMs from an index, and only the pins of its own hosts. It is still linear in the hosts.
- **Tests.** `StoppedVmSelectionTest`, and [the script](../scripts/contradicting_stopped_vms.sh.txt).
