# A server that a move left in ERROR counted as moved

- **Found by** a model that tested `apply` on a real Nova.
- **Symptoms.** One faulty target broke three servers in a row, and `apply` exited with 0.
- **Cause.** The inventory showed each on its target, which overruled the driver's failure.
- **Fix.** The journal keeps that failure. It is a problem of the result, and its host gets no further VM.
- **Tests.** `ApprovedGoalsTest.aMoveThatFailsOnItsTargetIsReportedAndEndsTheMovesToThatHost`.
