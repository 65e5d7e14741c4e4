# When a plan with many moves is executable

**Problem.** The search for hosts ignores moves, and the fifth promise delivers its incumbent. If the search for moves ends before it reaches that host count, the plan
moves most VMs. On one night of 10,000 VMs, 6,168 moves had status 5 and 6,156 had status 0, because the guard asked why the run had stopped. With 10 s more, the same hosts took 1,851 moves.

## Options

| Option | Verdict |
|---|---|
| Deliver the next row of the trade-offs | Breaks the fifth promise. It was tried and undone twice before |
| Status 5 for every unfinished phase | Nearly every large night ends at its deadline, most of them with a good plan |
| Status 5 if the gap exceeds half of the VMs | The first attempt. `RegionFallbackTest` then passed an unsearched incumbent that moves over half of its VMs, because its bound is a third |
| The rule in [the manual](../docs/planning.md#the-migration-phase) | Chosen. The thresholds are judgements, not measurements |

A phase without any search keeps a lower threshold, since nothing shows that its moves are needed. Release 0.8.0 demanded a gap below 10 moves after a signal,
and accepted half of the VMs at a deadline. One threshold now serves both. A tenth was too low: it refused the command's own repair with 279 moves (bound 152) of 1,000 VMs
and with 4,937 (bound 1,053) of 30,000, where searches found 196 and, on fewer hosts, 4,757. A fifth still refused 30,768 moves (bound 8,730) of 100,000.
A quarter accepts those, and refuses the failed repairs, which had gaps of over 80%.

## Consequences

- **The shares count only movable VMs.** The first version counted all rows, and a model showed that 26,000 pinned ones hid 3,155 moves of 4,000 VMs.
- **The record stores the verdict.** `verify` derives `result.json` from the record, so a changed rule would have failed the stored results of 0.8.0. A record without the field gets the old rule (`LegacyOutcomes`).
- **`resume --max-moves` stores its limit in the result's record,** not in `run.pb`, so the limit and the plan change in one transaction. The ledger's problem stays as it is, and a continued search does not aim at the new limit.
- **A site's limit applies to its total,** as in `solve`. `clusters.json` changes in the transaction of the totals.
