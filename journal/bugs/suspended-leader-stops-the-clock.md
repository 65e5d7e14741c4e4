# A suspension of all masters moved every deadline

- **Found by** a model that read the store's code.
- **Symptom.** A leader of three or five that nobody replaced during its suspension continued each run for that much longer.
- **Cause.** Only a single master measured suspensions, since one machine's hardware clock must not shorten the runs of several.
- **Fix.** Every master measures them. On one machine they count at once. On several they count as far as the wall clock of another machine confirms them. A follower drops its own measurement when it takes the leader's clock, so none counts twice.
- **Test.** `ClockFaultTest.suspensionOfAllMastersCountsOnceForDeadlines` and `jumpOfOneHardwareClockOfThreeShortensNoRun`.
- **Cost.** After a suspension the leader answers no call that needs the time for about 1 s, or up to 4 s without a witness, and repeats the rounds in progress. A run that was submitted before the confirmation would lose the suspended time.
