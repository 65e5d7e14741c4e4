# A backlog of large nights delayed the small ones

- **Found by** a model that submitted 10,000 nights to 200 workers.
- **Symptom.** On four slots, 20 nights that needed 5 worker-seconds together took 79 s behind 100 large ones with the same deadline.
- **Cause.** All overdue first results were equally due, so their search deadlines ordered them. A large night has the earliest, because its output takes longest.
- **Fix.** Cheap first plans go first, and overdue ones get [a quarter of the slots](../first-plans.md). The 20 nights take 8 s.
- **Test.** `FirstResultOrderTest`.
