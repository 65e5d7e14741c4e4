# A tag that switches a rule became a group

- **Found by** a model that tested full exports.
- **Symptom.** All VMs with `anti_affinity_web=0`, `anti_affinity_enabled=true` or `anti_affinity_policy=soft` were kept apart, so the bound was too high.
- **Cause.** Whatever followed the prefix was the name, with its value.
- **Fix.** Both sides of `=` are tested. `false`, `off` and `disabled` are no rule, a switch or a policy without a name is refused, and so is `0` or `n` unless the same
  key also has a value that is no flag.
- **Test.** `RuleValueTest.valueWithTwoReadingsIsRefused`, `valueWithoutARuleRestrictsNothing`, `zeroIsAGroupBesideOtherNumbers`.
- **Cost.** Groups that are numbered only 0 and 1 in tags need `--literal-value`.
