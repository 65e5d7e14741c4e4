# Ctrl-C during `fetch` left no `result.json`

- **Found by** a model that checked records of requests, with a signal at each file operation.
- **Symptom.** In 11 of 155 trials, the earlier `result.json` was gone until the next `fetch`.
- **Cause.** That file is absent while the others are renamed. `solve` and `resume` handle signals, but `fetch` exits at once.
- **Fix.** Its exit waits for the replacements that have begun, and lets no other begin. The Java API registers no such hook, because a program's own hook may wait for a result.
- **Test.** `CollectedResultTest.aSignalEndsAFetchOnlyBetweenTheReplacementsOfResults`.
- **Cost.** The exit waits for up to three fsyncs, and at most 30 s.
