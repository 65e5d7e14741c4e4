# One standalone host withheld the plans of all clusters

- **Found by** a model that tested RVTools exports.
- **Symptom.** With `--tolerate-failures 1`, the whole input had exit status 7.
- **Cause.** Each standalone host is a cluster, whose plan added a second host for its restarts.
- **Fix.** That cluster is refused with its cause, so the others may be executed, with exit status 8. Exempting its VMs like pinned ones would have given status 0 for a rule that does not hold.
- **First version.** It also refused a host whose VMs were pinned by the column `pinned` or by an affinity partner. A model that tested the fix found that.
- **Tests.** `FailureRuleInputTest.standaloneHostThatToleratesNoFailureIsRefusedAlone`.
