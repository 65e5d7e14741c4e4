# A leader with a heap of 2 GiB left a third of its workers idle in an overload

- **Found by** a model, in simulation and then [on 200 workers](../first-plans.md#on-real-machines).
- **Symptom.** Of 10,000 nights, 793 got no search, and 62 of those needed under 2 worker-seconds. From second 36 to 108, the workers' cores were idle for 23% to 48% of the time.
- **Cause.** A run counted as 200 times its spec for as long as it was admitted. So only 64 nights of 1,000 VMs fitted, with two tasks each. Such a night retains 36 to 52 times its spec.
- **Fix.** That ratio now applies only to the load. A run that waits for its job counts by [what it retains](../first-plans.md#the-memory-of-a-waiting-run), with the measured size of its state.
- **Cost.** Small runs have less margin for a problem that decodes to an unusual size. A spec of 560 kB or more counts at least as much as before.
- **Test.** `MidnightSimulationTest`, with the heap of 205 MiB.
