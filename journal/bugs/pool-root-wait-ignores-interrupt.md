# An attempt that waited for the root's pool ignored its interrupt

- **Found by** a model that read the batch framework.
- **Symptom.** By reading: a stopped attempt kept its slot until another had enumerated the pool.
- **Cause.** `RootNodes` enumerated inside the cache's `computeIfAbsent`, which holds a lock that cannot be interrupted and leaves an entry after an exception.
- **Fix.** An interruptible lock for the key, and a plain `put`.
- **Test.** `RootNodesTest`.
- **Cost.** None.
