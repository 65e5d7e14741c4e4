# A large plan above its window was ordered a dozen times

- **Found by** a model that ran [random inputs](../deadline-floor.md#57-random-inputs) under deadlines.
- **Symptom.** Seed 216, with 52,181 VMs, was 41 s late. Seed 217, with 83,301 VMs and `--window 2h`, ended after 286 s for a deadline of 45 s.
- **Cause.** An output without a round of moves orders the moves to the incumbent, without a budget. If they exceed the window, `WindowPlans` bisected over the emptied hosts, and ordered each part in up to four ways.
  In each step, every waiting move replayed up to 64 earlier ones of its target. With spread groups all of that was discarded, because the plan violated them, and the incumbent was ordered again.
  The first staging thus ended after the deadline, and a run that is late anyway waits for the output of its last round.
- **Fix.** `HostQueue` replays a host's queue once for all its arrivals. A large plan tries one compaction unless that is near the window, and the search among its parts interpolates.
  An output without time skips the relaxation of a large instance with spread groups, and all repairs but that on the most hosts. [The numbers](../deadline-floor.md#the-order-of-a-large-plan).
- **Test.** `LargePlanOrderTest`, and `RuleMigrationTest.largeFallbackWithoutTimeOrdersNoPlanThatViolatesASpreadGroup`. The skipped repairs have no test.
- **Cost.** Without a budget, a part of over 5,000 moves may leave 5% of its window unused: in the test it frees 140 hosts, and the full bisection 147. No move overtakes an arrival on a host with a VM whose demands were rounded down.
