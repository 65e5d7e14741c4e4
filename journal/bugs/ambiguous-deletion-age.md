# `--retention 90` and `--older-than 6M` deleted fresh runs

- **Found by** a model that tested backup and restore.
- **Symptom.** `--retention 90`, `--retention 1M` and `delete --older-than 30` were accepted, and runs were gone two minutes after they had stopped.
- **Cause.** Both options used the parser of `--deadline`, which lowercases its input and reads a plain number as seconds.
  `Duration.parse` also reads `86,400s` as 86.4 s, and `1h-59m` as one minute.
- **Fix.** `Durations.AgeConverter` accepts only texts with one reading. `0` stays valid. So does `6m`, which the manual documents as minutes.
  The other options keep the lenient parser, because a short deadline deletes nothing.
- **Test.** `DurationsTest.everyOptionThatDeletesRunsRefusesAnAmbiguousAge`.
- **Cost.** A master or script with a plain number exits with 2 until the number has a unit.
