# A client with a slow disk fell behind its cluster's rounds

- **Found by** a model that reran the script of [another bug](detached-search-ignores-reserve.md), whose control failed too.
- **Symptom.** With fsyncs of 700 ms, `solve` had copied 19 of 27 rounds at its cutoff. It lacked the migration phase, and exited with 5.
- **Cause.** Each copied round took four fsyncs, which was longer than the cluster needed for most rounds.
- **Fix.** The blobs that come with a response of several rounds are written together. The same run then had 26 of 27 rounds, and exited with 0.
- **What remains.** Each round's log entry still takes two fsyncs. Publishing several at once could leave a gap in the log after a power loss, which no release can read.
- **Test.** `BacklogWriteTest`, with an expected failure for the rest.
- **Cost.** One pack of a directory can hold several rounds.
