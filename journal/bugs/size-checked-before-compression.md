# A cluster refused inputs that it could store

- **Found by** a model that submitted the largest documented inputs to a cluster.
- **Symptom.** 247,875 VMs, and 68,224 VMs with 49 columns, ended with exit status 2.
- **Cause.** The client compared the uncompressed definition with a limit that the leader applies to the compressed one.
- **Fix.** The client measures what it sends. 250,000 VMs with five resources, and 68,000 with 49, were solved, fetched and verified on a master and a worker of 3 GiB each. A master of 680 MiB accepted both and committed their round 0.
- **Test.** `SubmissionSizeTest`.
- **Cost.** A definition above half of the limit is compressed twice.
- **Later.** Inputs above 56 MiB were [still refused](definition-exceeds-one-message.md).
