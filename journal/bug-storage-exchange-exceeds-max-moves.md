# The exchange that frees a stopped VM's storage exceeded `--max-moves`

Found by a model that tested the plans against an oracle.

- **Symptom.** `--max-moves 0` gave exit status 1 and one move, although the current placement was valid once a stopped VM had left.
- **Cause.** Every placement was offered only with its exchanges.
- **Fix.** If they exceed the limit and the placement without them meets it, that one is offered.
- **Test.** `UnplannedRowRunTest.noExchangeForStorageExceedsMaxMoves`, which failed before.
