# One stalled proof check blocked all submissions

- **Found by** a model that read the [budget for partial requests](partial-requests-exhaust-direct-memory.md).
- **Symptom.** While a job's request above an eighth of the leader's heap was unfinished, every submission was rejected. A submission itself is too small to do that.
- **Cause.** The oldest request is never rejected, and it took the whole budget.
- **Fix.** It counts as half of the budget at most.
- **No bug.** The budget closes a call from another call's thread. It sees only authenticated calls, and a handler gets a call only after it has left the budget, so none is closed twice.
- **Test.** `PendingCallTest.stalledJobAboveTheInboundBudgetBlocksNoSubmission`.
- **Cost.** Up to a sixteenth of the heap more in direct memory.
