# An upload of over 20 s never completed

- **Found by** a model that shaped a client's link to 2 Mbit/s ([script](../scripts/slow_upload.py.txt)).
- **Symptom.** An input of 90,000 VMs was sent again every 20 s until its deadline, and never reached the healthy cluster.
- **Cause.** A submission had the timeout of any other call, and each attempt starts at its first byte.
- **Fix.** It gets a further second for each 16 kB, up to the run's deadline. It still fails once the leader has answered no probe for 20 s.
- **Rejected.** A timeout that restarts with each byte. gRPC reports no progress within a message.
- **Test.** `SlowUploadTest`.
