# Only the last of two limits on VMs applied

Found by a model that tested the readers' latest fixes, before their release.

- **Symptom.** Of two columns `Max VMs`, only the last limited a host.
- **Cause.** A limit is accepted if no host can exceed it, but a host's record has one value for each header.
- **Fix.** A repeated header of a limit on VMs is refused, as in 0.4.0.
- **Test.** `ExemptionLimitsTest`.
