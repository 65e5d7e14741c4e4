# A large demand was taken as proof of a decimal point

Found by a model that tested the readers' latest fixes, before their release.

- **Symptom.** A memory of `96.100` MiB was read as 96.1 beside one disk of `1.500` GB on a larger host.
- **Cause.** A demand that would exceed the planned size as thousands was taken as proof of a decimal point.
- **Fix.** It proves none beside a whole number below 1,000, which a format with three decimals does not write.
- **Test.** `ExemptionLimitsTest`.
