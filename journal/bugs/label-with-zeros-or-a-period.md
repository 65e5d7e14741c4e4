# One name in two spellings became two

- **Found by** a model that ran the readers on variants of their samples.
- **Symptom.** `01` and `1`, or `web` and `web.`, were two groups, hosts or clusters.
- **Cause.** `LabelChecker.computeKey` kept leading zeros and a final period.
- **Fix.** It drops them, so the second spelling is refused.
- **Test.** `RuleValueTest.valueWithTwoReadingsIsRefused`.
- **Cost.** Two names that really differ only in this way must be renamed.
