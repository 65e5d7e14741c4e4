# A master forgot the successor before the replaced master had heard of it

- **Found by** a model that tested [the fix for a name that leads back](name-leads-back-to-replaced-master.md).
- **Symptom.** The lagging master had moved to a copy of its directory. When the name led back to the replaced master, the two elected a leader without a confirmed run.
- **Cause.** Only the caller's first probe named the successor, since it took the id of every reply. The replaced master ignored that probe, as it still had the caller's earlier id.
  By reading, it did the same during a reload of its log, which keeps the bounds.
- **Fix.** A reply says whether its sender has bounds. The caller takes another directory's id only from a reply without them. Until then it repeats the old id, and refuses that process.
- **Cost.** One more field in the probe reply, which 0.8.0 ignores. A master that has missed a replacement works with the new master only once both reach each other.
- **Test.** `ReturnedMasterTest.runningMasterWhoseNameLeadsBackToItCountsAsAnOldDisk`, with a copy and an empty disk.
