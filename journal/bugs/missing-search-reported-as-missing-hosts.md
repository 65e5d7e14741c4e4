# A run without a search reported missing hosts

Found by a model that tested the plans against an oracle, by reading.

- **Symptom.** With `--max-hosts 30`, 20 hosts that suffice and no time for a search, the exit status was 7 instead of 5.
- **Cause.** The outcome ignored the [second target](max-hosts-above-the-usable-hosts.md), so an initial placement within `--max-hosts` needed no search.
- **Fix.** `result.pb` records that no search ran for an undecided second target. Stored results lack the field, so they keep their outcome and still verify.
- **Test.** `UnplannedRowRunTest.maxHostsAboveTheUsableHostsWithoutASearchIsNotSearched`, which failed before.
- **Cost.** One field.
