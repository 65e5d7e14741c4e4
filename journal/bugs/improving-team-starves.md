# A team with only improvements got no slot among more teams than slots

- **Found by** a model that read the [order of first plans](../first-plans.md).
- **Symptom.** In simulation, two teams submitted one small night after another on one slot. A third team's round of five tasks of 1 s did not end in three minutes.
- **Cause.** `TeamDispatcher` forgot a team with its last job, so each next night counted as the one that had waited longest. Remembering the last dispatch was not enough: the
  improvement then got its turn, and lost it after 0.1 s to a first result, until the [limit on preemption](../first-plans.md#the-limit-on-preemption) protected it some twenty turns later.
- **Fix.** A team's last dispatch and its recent slot time outlast its jobs. A team loses its last slot only to one that has had less slot time. That time decays with a constant of one minute, which is not tuned.
- **Cost.** With more teams than slots, the first result of a team that has just used the slots waits until the improving team has had as much.
- **Test.** `FirstResultOrderTest.aTeamWithOnlyImprovementsTakesTurnsWithMoreTeamsThanSlots`.
