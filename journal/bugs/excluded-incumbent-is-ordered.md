# A large night with `--max-moves` was late, because it ordered a plan that the limit excludes

- **Found by** a model that solved 250,000 VMs with spread groups and `--max-moves 5000`.
- **Symptom.** `result.json` came after 105 s of 90.
- **Cause.** No round of moves had committed, so the command repaired the placement itself. That ordered all moves to the incumbent, twice and without a timeout, although the limit excludes it.
- **Fix.** If it does, the repair of a sharded instance trims a draft to the limit, as a pass without a result would.
  The night now ends after 77 s. With 5,000 VMs and 150 moves, three of four repairs free 32 to 50 more hosts than before, and one as many. One earlier repair on idler cores had freed 17 more.
- **Test.** `ShortDeadlineTest.aResultWithoutTimeOrdersNoPlanThatItsLimitOnMovesExcludes`.
- **Wrong guess.** The first attempt changed nothing, because the search for an executable plan that follows ordered the incumbent as well.
