# A filter dropped a spare host that belongs to no part

- **Found by** a model that tested the readers with workbooks and hand-written tables.
- **Symptom.** `--include Env=prod` removed an idle host of the same cluster with `Env` = `shared`, so the plan needed a further host. `--exclude Env=test` was refused. No release had this bug.
- **Cause.** Every text that is not empty counted as a part.
- **Fix.** Placeholders count as an empty cell, and so do `shared`, `spare`, `any` and `all` unless a VM has that value.
- **Test.** `SharedDividersTest`.
- **Cost.** A list such as `prod;test` is still a part of its own.
