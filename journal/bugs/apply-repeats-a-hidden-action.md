# `apply` took a hidden action for one that had ended

- **Found by** a model that reviewed the design of release 0.8.0.
- **Symptoms.** It sent a running move, a disable and a power-off again, reported a disconnected host as off, and split an affinity group by returning one member.
- **Cause.** Four methods judged an unknown outcome by different rules.
- **Fix.** [Only evidence ends an action](../apply-evidence.md).
- **Tests.** `UnknownOutcomeTest`, `PlatformFaultTest` and the seeded nights, of which a third hide their actions.
