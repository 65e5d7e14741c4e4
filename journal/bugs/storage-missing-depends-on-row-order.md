# Exit status 9 depended on the order of the stopped rows

Found by a model that tested the plans against an oracle.

- **Symptom.** Stopped VMs of 100 and 550 left a host, and two others had 600 and 300 free. The second VM got no target, so the plan could not be executed. With the rows swapped, it could.
- **Cause.** Targets were assigned round-robin in the file's order, and never revised. The same order chose the VMs that leave a full host.
- **Fix.** If that leaves a required target missing, `RelocationSearch` tries best fit in decreasing size, with backtracking. If that fails too, it is repeated with the large VMs staying on a full host. A plan that had all its targets keeps them.
- **Limit.** The problem is bin packing, so the backtracking is bounded, and only two choices of the leaving VMs are tried. The message now says that no host was found.
- **Tests.** `RelocationTargetTest`, which compares 300 seeded cases with an enumeration. Its four tests of this fault failed before.
