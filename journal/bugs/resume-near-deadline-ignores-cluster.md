# A `resume` just before the deadline wrote round 0, although the cluster had the optimum

- **Found by** a model that tested the clients.
- **Cause.** The cutoff came before a cold JVM could connect, and only a command that started after the deadline had time to collect.
- **Fix.** A resume that starts too late even for round 0 (2 s, or three times its start-up) lets the deadline pass, and then collects like any late one.
- **Rejected.** A minimum wait for every resume, which would miss deadlines that can be met during an outage.
- **Test.** `CollectedResultTest.aResumeThatStartsJustBeforeTheDeadlineCollectsTheLastRound`.
- **Cost.** Such a command ends after the deadline, and in an outage only after the probe of 4 s.
