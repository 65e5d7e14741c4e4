# Concurrent submissions timed out together

- **Found by** a model that tested a cluster under load.
- **Symptom.** One process solved 150 runs of 5,000 VMs over a link of 5 Mbit/s. 129 ended as `cluster_unreachable` beside a healthy cluster.
- **Cause.** The uploads shared the link, so they reached their timeout of 20 s unfinished, and each started again from its first byte.
- **Fix.** A process sends at most 4 MiB of submissions to a cluster at once, where each counts as at most 2 MiB. The timeout of those that wait counts from the last success, so an outage still ends all within 20 s.
- **Test.** `UploadLimiterTest`.
- **Cost.** Only two submissions above 2 MiB are in progress at once. A link below 2 Mbit/s, or one that many processes share, still has the fault.
