# PowerShell's `$null` was a group

- **Found by** a model that compared the readers with earlier releases.
- **Symptom.** All VMs with `$null` as their anti-affinity group were kept apart.
- **Cause.** The placeholders lacked it.
- **Fix.** It is refused as `null` is, until `--empty-value` or `--literal-value` names it.
- **Failed attempt.** `$true` as a placeholder too would have hidden a pin in an unused column.
- **Test.** `HandwrittenTableTest.constantOfPowerShellIsNoGroup`.
- **Cost.** None known.
