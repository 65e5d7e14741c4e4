# A trickle of tiny nights kept a large run from ending a round

- **Found by** a model that tested the [order of first plans](../first-plans.md), which caused it.
- **Symptom.** On two slots, a night of 12 VMs arrived every 3 s. A run with tasks of 6 s committed no round in 70 s.
- **Cause.** Each first result preempted the improvements, also those that had been preempted before, and a preempted task starts again.
- **Fix.** First results respect the attempts that the other preemptions protect: repeated and overdue ones, on up to half of the slots.
  That left the bug between teams with fewer slots than teams, so every preemption also obeys a [limit on each task's discarded work](../first-plans.md#the-limit-on-preemption).
- **Cost.** A first result may get only half of the slots until those tasks end. On a single slot it waits for one task.
- **Test.** `ImprovementProgressTest`, and `aStreamOfFirstResultsDiscardsBoundedWorkOfEachTask` of `FirstResultOrderTest`.
