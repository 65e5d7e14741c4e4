# Different groups were merged

Found by a model that tested the input. The tags `affinity_group=App A` and `App B` were one group, and so were RVTools' rules `Shop, keep
together` and `CRM, keep together`. Three hosts were called optimal where two suffice.

**Cause.** Tags are split at spaces and rule names at commas, and names may contain both.

**Fix.** Both are refused where the two readings give different groups: if other words follow the same tag in another row, or if a part of a
name joins different cells and no cell shows that it is a rule. `--literal-value` reads a cell of RVTools as one name.

**Test.** `RuleValueTest.groupsThatMayBeOneOrTwoAreRefused` and `ruleNameWithACommaIsOneNameOnlyByOption`.

**Not done.** `anti_affinity_db prod` beside `anti_affinity_db backup`, without any other separator, stays two tags each: that is how lists
with spaces are written.

**Cost.** None for files whose readings agree.
