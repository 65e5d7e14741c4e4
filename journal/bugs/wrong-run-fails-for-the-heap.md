# A run could fail for the heap that another one held

- **Found by** a model that reviewed the leader.
- **Symptom.** In a master of 512 MiB, a run that kept 5 MB in each round exhausted the heap, beside one that only made garbage.
- **Cause.** The run that had allocated the most was failed, and only a single large step caused a check. A blamed run also stayed marked on a master that lost its leadership, so a later `resume` there failed at once.
- **Fix.** A nearly full old generation causes a check too. The drivers that have allocated a quarter of the heap are unloaded one at a time, with a collection after each, and the one that freed the most fails if that is a quarter. The mark holds only until the run is reopened.
- **A wrong guess.** The first version unloaded only drivers that waited for a job. It passed the tests on a model of the heap, and failed three of three times in a JVM, because a run with short tasks is nearly always in a step. Now a step gets 0.2 s to end, and the right run failed five of five times.
- **Test.** `HeapAttributionTest`, and `aRunThatIsUnloadedToMeasureItsMemoryRepeatsItsRound` of `OverloadSimulationTest`.
- **Cost.** Each driver that is measured loses its round and up to 5 s.
- **Still open.** Of two long steps at once, the one that has allocated more fails. A step that never stops allocating still ends its master.
