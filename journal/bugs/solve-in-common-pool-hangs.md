# `Run.solve` in a parallel stream hung until its deadline

- **Found by** a model that tested the Java API.
- **Symptom.** With as many calls as the common pool has threads, no run committed round 1, and the worker processes outlived `close()`.
- **Cause.** The merge of a round, the shutdown of the backend and `Process.onExit` waited for the common pool, whose threads waited for the runs.
- **Fix.** Records are encoded, merged and audited in `ComputePool`. The shutdown has a thread of its own, and waits with `Process.waitFor`.
- **Test.** `OccupiedCommonPoolTest`, which also asserts that nothing is submitted to the common pool.
- **Cost.** One more pool of daemon threads, which end when idle.
