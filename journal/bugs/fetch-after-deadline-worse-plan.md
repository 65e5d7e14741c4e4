# A `fetch` just after the deadline derived a worse plan

- **Found by** a model that followed up suspected defects.
- **Cause.** For 10 s after the run's deadline, the client's search for few moves had only its minimum budget, although such a command can no longer miss that deadline.
- **Fix.** `fetch` always has at least 20 s, as has a `resume` that starts after the deadline.
- **Test.** `CollectedResultTest.aFetchJustAfterTheDeadlineDerivesTheSamePlanAsOneBeforeIt`.
- **Cost.** Such a command takes as long as a later one.
