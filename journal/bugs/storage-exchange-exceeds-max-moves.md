# The exchange that frees a stopped VM's storage exceeded `--max-moves`

Found by a model that tested the plans against an oracle.

- **Symptom.** `--max-moves 0` gave exit status 1 and one move, although the current placement was valid once a stopped VM had left.
- **Cause.** Every placement was offered only with its exchanges.
- **Fix.** If those of the current placement exceed the limit, it is offered without them.
- **Failed attempt.** Doing so for every placement. A model that tested it got an overfilled plan on fewer hosts instead of an executable one (`maxMovesSavesNoHostByOverfillingAnother`).
- **Test.** `UnplannedRowRunTest.noExchangeForStorageExceedsMaxMoves`, which failed before.
- **Open.** A limit that several clusters share (`exchangesForStorageMeetASharedLimitOnMoves`). A cluster stores one plan per host count, so it cannot offer both.
  Also a limit beside forced moves (`exchangeForStorageBesideAnEvacuationMeetsMaxMoves`). Both need a selection that ranks overfilled hosts above the host count.
