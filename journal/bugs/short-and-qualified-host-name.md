# A short and a qualified name were two hosts

- **Found by** a model that tested the readers with inventories of several platforms.
- **Symptom.** With `esx1` and `esx1.corp.example` in running rows or in `--hosts`, a plan filled one and powered the other off, with exit status 0.
- **Cause.** The comparison of spellings skipped every name that was itself planned.
- **Fix.** All planned hosts are compared, after their clusters are known. A name that extends another by a domain is refused, unless their clusters differ.
- **Test.** `HostSpellingTest`.
- **Cost.** Two real hosts of one cluster with such names need `--literal-value`.
