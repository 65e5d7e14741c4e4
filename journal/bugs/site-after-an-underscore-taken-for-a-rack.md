# A site after an underscore was taken for a rack

Found by a model that tested the readers' latest fixes, before their release.

- **Symptom.** VMs moved between `rack_NY1` and `rack_LA1`.
- **Cause.** The pattern for `Rack-AB01` also took an underscore.
- **Fix.** It takes none, as in 0.4.0. `Rack-NY1` cannot be told from `Rack-AB1`, and still counts as a rack.
- **Test.** `ExemptionLimitsTest`.
