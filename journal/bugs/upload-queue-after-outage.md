# The queue of submissions never recovered from an outage

- **Found by** a model that tested the [limit on uploads](concurrent-submissions-time-out-together.md).
- **Symptoms.** Of 150 runs that one process started during an outage of 20 s, none was stored afterwards over 5 Mbit/s. And a small run with a deadline of 10 s was never submitted behind a burst of others.
- **Causes.** An upload that started after a failed one had only the rest of its timeout, so it failed too. The queue was in the order of arrival.
- **Fix.** An upload that starts while the leader is reachable gets a whole timeout. The run with the earliest deadline goes first.
- **Test.** `UploadLimiterTest`.
- **Cost.** If a reachable leader acknowledges no submission, a queued one fails after up to 40 s instead of 20 s.
