# A filter missed its row without a message

- **Found by** a model that tested the input readers.
- **Symptom.** With `LANG` set to a locale that is not installed, `--exclude customer=Müller` matched nothing, and the VM moved. By reading, `--include` excluded a row whose cell was `#REF!`.
- **Cause.** The launcher replaced only the locales named `C` and `POSIX`, but a missing one also makes the JVM decode arguments as ASCII. Nothing reported a value without a match.
- **Fix.** The launcher asks `locale charmap`. `RowFilter` compares composed Unicode, and refuses a value with U+FFFD, an unmatched value that differs from a cell
  only in spelling or as a list, and a formula error in a filtered column. Any other unmatched value gives a warning.
- **Rejected.** Refusing every unmatched value: a nightly export need not have a row for each.
- **Test.** `RowFilterTest`, `UnplannedRowRunTest.filterMatchesUnderALocaleThatIsNotInstalled`.
- **Cost.** One more process at each start. `instance.json` has `source.unmatched_filters`.
