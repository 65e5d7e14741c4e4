# `--max-moves` was exceeded when a stopped cluster continued

- **Found by** a model that tested release 0.8.0 through its drivers.
- **Symptoms.** 7 moves were made under a limit of 4.
- **Cause.** The open moves of a cluster counted only while it executed, so another cluster's further plan got them.
- **Fix.** All undone moves of a cluster's current plan count until that cluster plans again.
- **Tests.** `ApprovedGoalsTest.aStoppedClusterKeepsItsShareOfMaxMoves`.
