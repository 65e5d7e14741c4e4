# `status` failed beside a starting `resume --backend local`

- **Found by** a model that checked records of clients' requests.
- **Symptom.** It exited with 2: "not owned by a cluster".
- **Cause.** It read `run.pb` again after it had found a cluster in it.
- **Fix.** It uses the first reading.
- **Test.** `DirectoryOwnershipTest.statusWorksWhileARunLeavesItsCluster`.
