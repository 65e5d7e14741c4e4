# A flag of one character split a group

- **Found by** a model that tested real exports against the fixed input readers.
- **Symptom.** VMs with the tags `anti_affinity_web=true` and `anti_affinity_web=1` shared a host.
- **Cause.** A value of one character was part of the name, and nothing compared that name with the one without it.
- **Fix.** Names that differ only in `=1`, `=x` or `=y` are refused. Reading these as flags would merge the groups `set=x` and `set=y`.
- **Test.** `RuleValueTest.groupsThatMayBeOneOrTwoAreRefused`.
- **Cost.** Groups that really differ only in this way need other names.
