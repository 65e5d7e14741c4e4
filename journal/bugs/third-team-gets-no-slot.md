# A team got no slot while the others held their shares rounded up

- **Found by** a model that ran three teams on four slots.
- **Symptom.** The third team's nights ended without a search.
- **Cause.** A team claimed its share rounded down, but only attempts above a share rounded up could be preempted. With more teams than slots, no team claimed any.
- **Fix.** One number is both what a team may claim and what it may keep. With more teams than slots, it is one for a team that lacks a first result.
- **Test.** `aNewTeamGetsItsShareWhileTheOthersHoldTheirsRoundedUp` of `FirstResultOrderTest`.
