# Workers did not learn the further masters of a restored cluster

- **Found by** a model that tested the operator's tools.
- **Symptom.** After a restore from one master to three, a worker that reconnected between two of its requests kept only the first master, and was lost at a failover.
- **Cause.** Masters announced their list only after a change of the members, and a restored cluster has had none.
- **Fix.** Every session announces the list.
- **Test.** `RestoredClusterWorkerTest`.
- **Cost.** A worker asks for the masters once after each new session.
