# Masters that were never copied reported a cluster from copies

- **Found by** a model that tested the operator's tools.
- **Symptom.** Two of five masters were back after an outage. They reported "a cluster that was started from copies", and advised an empty directory.
- **Cause.** A new cluster records a fork term too, since it has no confirmed directory. Too few answers were reported like answers from before that term.
- **Fix.** The message needs a peer whose log is from before the fork term. The master waits in the same cases as before.
- **Test.** `WaitingMasterTest.minorityOfANewClusterReportsNoCopies`.
