# A `resume` without time replaced a plan with a worse one

- **Found by** a model that tested the clients.
- **Symptom.** Under `--max-moves`, a `resume` that committed no round overwrote an executable plan with one on more hosts.
- **Cause.** Without a complete migration round, the client derives the plan in the remaining time, and ignored what an earlier command had derived.
- **Fix.** The same round keeps its plan. If a later round would deliver a worse one, `DeliveredPlan.retainBetterPlans` adds the earlier plans.
- **Failed attempt.** Doing so only without a complete migration round. With a small budget, such a round was worse than the client's search too.
- **Tests.** `ResultRetentionTest.aResumeWithoutTimeKeepsThePlanWithinTheLimitOnMoves` and `aLaterRoundWithoutTimeForItsMovesDeliversNoWorsePlan`.
- **Cost.** In that case a resumed run delivers a better plan than an uninterrupted one with the same rounds.
