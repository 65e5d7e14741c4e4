# A reservation, a ratio or a note in the hosts file had no effect

**Found by** a model that tested the input tables.

**Symptom.** Hosts were overloaded with exit status 0: by `reserved_host_memory` = 32 of 256 under `--headroom memory=5%`, by
`Max CPU overcommit` = `2:1` under `--overcommit cpu=4`, and by the note `only 128 GB RAM` beside a `memory` of 256.

**Cause.** Any headroom disabled the check of reservations. A ratio that was no plain number was read as 0, which means the default.
Notes were checked only for a resource without a column.

**Fix.** The load that the headroom allows and the reservation must together fit the host. `2:1`, `1:2`, `2x` and `200%` are read as 2.
Beside a column, a note is compared with the capacity of its own host if it restricts that or reports a fault.

**Cost.** Other words beside a column are not refused, since `has 32 GB DIMMs` is an ordinary note. `KnownInputIssueTest` shows that limit.

**Tests.** `HostSettingsTest.headroomMustCoverTheReservation`, `columnThatMayLowerACapacityIsRefused` and `descriptiveColumnIsAccepted`.
