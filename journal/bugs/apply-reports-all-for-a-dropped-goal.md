# `apply` reported `all` after a further plan had dropped a goal

- **Found by** a model that tested release 0.8.0 through its drivers.
- **Symptoms.** Exit status 0 with VMs left on a host in maintenance: in the second `apply` after a move had failed twice, after a tenant had stopped one server of that host, and after a window had skipped every move. One further plan made 5 moves for an approved plan of 2.
- **Cause.** The status came from the problems of the current plan, and nothing compared the outcome with the approved one.
- **Fix.** `PlanGoals` checks the last inventory against the [approved plan](../apply.md#the-goals-of-the-approved-plan), and limits the moves of all plans. An unmet goal asks for a further plan until a plan of the present `apply` and window starts nothing.
- **Tests.** `ApprovedGoalsTest`, `StoredJournalTest` and the goals in `SeededNight`.
- **Cost.** A night whose new VMs need a host that was to be saved ends with `part`.
