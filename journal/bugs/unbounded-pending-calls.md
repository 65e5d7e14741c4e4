# The leader kept any number of unanswered calls

- **Found by** a model that reviewed the leader's memory.
- **Symptom.** A leader without suitable workers kept every batch job that it was sent, with its inputs. Calls behind blocked threads stayed queued too, even after their clients had repeated them.
- **Cause.** Only submissions had a limit.
- **Fix.** Every call takes the size of its request, and at least 4 KiB, from the `CallBudget` of its kind until it ends. Beyond the budget the leader answers `UNAVAILABLE`, which clients of all releases repeat.
  The budgets are separate, so a flood of one kind delays no other.
- **Test.** `PendingCallTest`.
- **Cost.** A leader with 1 GiB of heap serves 16,384 following clients at once. Further ones take turns.
