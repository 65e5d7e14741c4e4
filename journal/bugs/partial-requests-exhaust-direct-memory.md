# Partly received submissions exhausted the leader's direct memory

- **Found by** a model that read the budgets of calls. Another reproduced it.
- **Symptom.** One process submitted 150 runs of 20,000 VMs at once, over 1 Gbit/s, to a leader with a heap of 256 MiB. The leader logged 29 `OutOfMemoryError`s and dropped
  connections. After four attempts each, 38 runs were stored.
- **Cause.** The budgets applied to complete requests. gRPC buffers a partial message outside flow control, and concurrent ones are interleaved, so all were buffered before any was complete.
- **Fix.** `InboundBudget` counts the bytes as they arrive, and rejects the newest calls above an eighth of the heap. Clients of every release repeat such a call.
- **Test.** `PendingCallTest.requestsThatAreStillBeingReceivedAreLimitedToAnEighthOfTheHeap`.
- **Cost.** The received part of a rejected request is sent again.
