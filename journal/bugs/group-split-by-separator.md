# A separator or a Japanese ditto mark split a group

- **Found by** a model that tested the readers with hand-kept sheets.
- **Symptom.** `sql-ha` beside `sql_ha` or `同上` gave two groups of one VM, which shared a host.
- **Cause.** The comparison of spellings kept separators, and the ditto marks were only European ones and symbols.
- **Fix.** Groups, also those of tags, are refused if they differ only in separators that are not between two numbers. So are hosts and clusters without `--hosts`. The Japanese, Chinese and Korean words are ditto marks.
- **Failed attempt.** The same test in a hosts file refused `h1` and `h-1`, which it lists as two hosts.
- **Test.** `GroupSpellingTest`.
- **Cost.** Two real groups `db1` and `db-1` need `--literal-value`.
