# The pool root was solved again in every round

**Found by** a model that tested the trees, with the heuristics disabled.

**How it showed.** Two instances ran the same root task for 22 and 10 rounds without progress.

**Cause.** A root whose cuts gave a certificate cleared its attempt, so the next one was due at once. It did so even for a bound that was already claimed.

**Fix.** Only a certificate above the claimed bound is proposed and clears the attempt.

**Test.** `PoolTreeTasksTest.rootThatProvesOnlyTheKnownBoundCountsAsAFailedAttempt`.
