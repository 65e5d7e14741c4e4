# A master that the operator had missed accepted a revoked certificate

- **Found by** a model that reviewed the promises.
- **Symptom.** `revoked.txt` had reached two of three masters. After a failover to the third, the holder had its access back.
- **Cause.** Each process knew only its own file ([identities.md](../identities.md)).
- **Fix.** Every second, a master asks each member for its revoked serial numbers, and stores them like those of its file. This needs no leader, and a restored backup undoes nothing that a running master knows.
- **Rejected.** Sending them to the others. The holder of a stolen master's certificate could then revoke every other one for good.
- **Test.** `SharedRevocationTest`.
- **Cost.** One call per second between each two masters. A wrong line on one master now takes effect on all.
