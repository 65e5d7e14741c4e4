# One power-off of unknown outcome left its host disabled for good

- **Found by** a model that tested the fixes of `apply`, before their release.
- **Symptoms.** After one exit status 255, the host stayed on and disabled, and later nights exported it as in maintenance.
- **Cause.** Nothing ended an unknown power-off that had had no effect.
- **Fix.** It is [repeated](../apply-evidence.md) if the host is still up, disabled and empty an hour later, which the next night's script triggers.
- **Tests.** `UnknownOutcomeTest.aPowerOffIsRepeatedIfItsHostIsStillUpAnHourLaterAlsoAfterTheWindow`.
