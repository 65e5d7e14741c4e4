# Closing the log could deadlock

- **Found by** the model that wrote `LogTruncationTest`, when that test hung once.
- **Symptom.** Closing a log with over six cached segments never returned. Each term starts a segment. A master would then neither reload its log nor stop.
- **Cause.** Ratis holds the log's write lock while it joins the thread that evicts cached entries, which can be waiting for that lock.
- **Fix.** A master ends that thread when it loads the log, and calls the same eviction once per second from a thread that Ratis does not join. This also covers Ratis closing itself.
- **Test.** `LogTruncationTest.logClosesWhileACacheEvictionIsDue`.
- **Cost.** The store uses one more private field and a private method of Ratis. Entries can stay cached for a second longer.
