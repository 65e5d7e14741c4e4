# A run that fills the leader's heap in a later round can fail another run (open)

- **Found by** a model that tested drivers with a synthetic runaway. No real input is known to do it.
- **Symptom.** The leader fails the run that has allocated the most. If the heap runs out first, the master exits, and the next leader starts the run again.
- **Cause.** A JVM reports the bytes that a thread allocates, not those that it retains, and cannot stop a thread.
- **Not fixed.** It takes a process for each driver. See driver-memory.md for the options that were tried.
- **Test.** `HeapAttributionTest`, an expected failure.
