# The VM table kept a standalone host's folder as its cluster

- **Found by** a model that tested the latest changes of the input readers.
- **Symptom.** Two consistent PowerCLI exports were refused. Without a hosts file, VMs moved between standalone hosts.
- **Cause.** Only the reader of the hosts file replaced the folder `host`.
- **Fix.** A VM gets the cluster of its standalone host if its cell is `host`, or a name that the hosts file gives to no cluster.
- **Test.** `SheetMistakesTest.vmTableMayNameTheParentOfAStandaloneHost` and `defaultParentJoinsNoHostsWithoutAHostsFile`.
- **Cost.** A real cluster named `host` needs `--literal-value host`, or a false `IsStandalone`.
