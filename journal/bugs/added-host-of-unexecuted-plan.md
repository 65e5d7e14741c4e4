# The next night used a host that no one had added

**Found by** a model that tested the readers.

**How it showed.** A night ended with exit status 7 and was not executed. With its `next-hosts.csv`, the next night moved a VM to `new-1`, with exit status 0.

**Cause.** The file describes the hosts after the plan, and the reader never asked whether that plan was executed.

**Fix.** The file is refused if it has added hosts under their provisional names and no VM is on any of them. Dropping those rows would not do, because the other states
of such a file are false too.

**Test.** `NextNightTest.addedHostExistsOnlyOnceItHasAVmOrItsOwnName`.

**Cost.** If an executed plan added only spare hosts, they need their real names before the next night.
