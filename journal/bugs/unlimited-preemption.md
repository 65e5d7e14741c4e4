# Urgent runs preempted a large run without limit

- **Found by** a model that checked the promises under load.
- **Symptom.** Beside ten clients of short nights, a pool's first round took 56 s instead of 15 s, with 17 attempts for 3 tasks.
- **Cause.** Any run with an eight times earlier deadline could take a slot, however often the task had lost one.
- **Fix.** An improvement never preempts a first result of its team. A task that has been preempted keeps its next slot, on up to half of the team's slots.
- **Test.** `urgentOwnersPreemptEachTaskOfAFirstResultAtMostOnce` of `FirstResultOrderTest`.
