# A directory with rounds that a restored cluster lacks took that cluster's stop reason

- **Found by** a model that tested restores; the false claim by one that tested the clients.
- **Symptom.** `resume` rewrote an executable result as `failed`. If the cluster had finished in fewer rounds, `fetch` wrote `optimal` with a gap of 5.
- **Cause.** `RunFollower` compared only the numbers of rounds.
- **Fix.** It compares the manifests, before a resume and with every update, and names both ways to continue. The result files stay. No result with a gap is written
  as `optimal`, and `verify` rejects one.
- **Test.** `CollectedResultTest.aDirectoryWithRoundsThatTheClusterLacksKeepsItsResult`.
- **Cost.** None.
