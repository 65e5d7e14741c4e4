# A stopped `resume` turned an executable plan into `moves_not_searched`

- **Found by** a model that fixed the service, by reading, and reproduced by one that fixed the result files.
- **Symptom.** With `--power-off-price 8`, `solve --max-rounds 1` delivered 84 hosts and 106 moves as `executable`. A `resume` saved a host and got SIGTERM.
  It delivered 84 hosts and 106 moves again, but with exit status 5. Five of eleven such inputs showed that.
- **Cause.** A new incumbent restarts the migration phase. The earlier plan was kept, but it was judged by the new phase.
- **Fix.** `result.pb` records the host count of an earlier result whose moves needed no further search. A plan on as many hosts is no worse, and needs none either.
- **Test.** `ResultRetentionTest.anExecutablePlanStaysExecutableWhenANewIncumbentRestartsTheMigrationPhase`.
- **Cost.** A new field, without which the `verify` of 0.4.0 expects the former outcome.
- **Not changed.** A plan on fewer hosts still replaces an executable one, with exit status 5: for example 83 hosts and 317 moves replace 111 and 99.
  A stopped run must deliver its best placement, so it cannot also keep the earlier one. That plan passes `verify`, and the next `resume` made it executable in 5 s.
