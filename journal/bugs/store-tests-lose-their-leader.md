# Tests of the masters failed when a pause ended a term

- **Found by** a model that ran them on overloaded cores.
- **Symptom.** Several unrelated tests failed at the same moment with `NotLeaderException`. Starting a profiler in the JVM of 16 tests failed four at once.
- **Cause.** A pause of over 1.2 s ends any leadership. Drivers and clients continue on the next leader, but the fixture made one attempt.
- **Fix.** `ReplicaCluster.callLeader` repeats a call after that exception and no other, and `commitRounds` continues with a new epoch. Where a fault must leave the leader alone, `commitRoundsInOneTerm` and `callStableLeader` repeat a call only if a monitor thread has seen the JVM pause for 0.7 s, the shortest election timeout.
- **Remains.** A test that aims a fault at the leader's index, or asserts that a term lasts, still needs a process that runs during those seconds.

`StalledPreVoteTest` failed once in five overloaded runs for another reason. It counts the pre-votes of the master that has no pending write, and two simultaneous pre-votes stalled both.
Forcing that made it fail. Now only the first master to write stalls.
