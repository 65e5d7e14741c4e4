# A cluster refused inputs that it could store

- **Found by** a model that submitted the largest documented inputs to a cluster.
- **Symptom.** 247,875 VMs, and 68,224 VMs with 49 columns, ended with exit status 2.
- **Cause.** The client compared the uncompressed definition with a limit that the leader applies to the compressed one.
- **Fix.** The client measures what it sends. 250,000 VMs with five resources, and 68,000 with 49, were solved, fetched and verified on a master and a worker of 3 GiB each. A master of 680 MiB accepted both and committed their round 0.
- **Test.** `SubmissionSizeTest`.
- **Cost.** A definition above half of the limit is compressed twice.
- **Still open.** 250,000 VMs with 16 resources and UUIDs as names take 71 MiB, and are refused. Omitting the derived demands would change the bytes that results identify by their hash, and a definition in several messages needs a new protocol.
