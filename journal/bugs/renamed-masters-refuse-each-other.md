# Two masters with the same `--cluster` refused each other

- **Found by** a model that tested [the fix for a returning master](replaced-master-returns.md), which caused it.
- **Symptom.** The third master failed during a rolling change from IP addresses to names. After the restart of the second there was no leader.
- **Cause.** One master compared the `--address` that the third had reported, and the restarted one the entry of its list.
- **Fix.** Both are sent, either may match, and the report is stored.
- **Test.** `MovedMemberTest.mastersWithAliasesRestartWithoutTheThird`.
