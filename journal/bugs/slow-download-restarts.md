# A download of over 20 s never completed

- **Found by** a model that looked for the mistake of [the slow upload](slow-upload-restarts.md) elsewhere ([script](../scripts/slow_download.py.txt), with `test_cluster.py`).
- **Symptom.** At 2 Mbit/s, `fetch` of 90,000 VMs ended after 21 s with "unreachable or has no leader: timeout". The cluster was healthy.
- **Cause.** The calls for a definition, for blobs and for the next rounds had a fixed deadline. Each response is one message of up to 60 MiB.
- **Fix.** The timeout of these three restarts with each byte of the response. gRPC's stream tracer reports received bytes within a message,
  which it does not for sent ones. A leader that sends nothing for 20 s fails the call as before. That `fetch` now takes 52 s.
- **Rejected.** The upload's rule, which waits while the leader answers probes. The size of a response is unknown beforehand, so a read that hangs on
  a live leader would have been awaited for an hour.
- **Cost.** The leader no longer learns a deadline for these calls. It drops one when the client cancels it or the connection ends.
- **Test.** `SlowDownloadTest`.

Two other transfers were checked on the unchanged code, with 90,000 VMs, and needed no fix. `--detach` at 2 Mbit/s submitted its run in 43 s.
A worker behind 1 Mbit/s received 9.6 MB and completed both phases without losing its session: it reads a shared input in chunks of 128 KiB, each with its own timeout.
