# A capacity that all hosts share was taken for a rating

Found by a model that tested the readers' latest fixes, before their release.

- **Symptom.** Hosts with `tpu` = 2 got eight VMs that need one each, because a stopped VM needs four.
- **Cause.** A digit that all hosts share was taken for a rating if any row with a host exceeded it, or if all values were 0.
- **Fix.** The rule is undone. A running VM can exceed an overcommitted resource too, and a resource that nobody uses today is needed tomorrow. A rating under an unknown header needs `--hosts-ignore-column`, as in 0.4.0.
- **Test.** `ExemptionLimitsTest`.
