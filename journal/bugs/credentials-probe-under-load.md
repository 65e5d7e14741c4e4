# Wrong credentials left a directory behind on an overloaded client

- **Found by** a model that ran `ClusterRunTest` at a load average of 250.
- **Symptom.** `solve` with wrong credentials exited with 1, but had created its directory.
- **Cause.** The first probe had 4 s whatever the load. A cold JVM needed longer for the handshake, so the cluster counted as unreachable.
- **Fix.** The probe also gets the command's start-up time, up to 30 s, as that of `status` does.
- **Test.** `ClusterRunTest.otherCredentialsAreRefusedBeforeADirectoryIsCreated`, and `ClusterResumeTest.aSlowClientGivesItsFirstProbeMoreTime`.
- **Cost.** During an outage, `solve` creates its directory later by its start-up time.
