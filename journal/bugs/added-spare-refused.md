# The spare of an executed plan was refused on the next night

- **Found by** a model that reviewed the hosts reader.
- **Symptom.** With `--spare-hosts 1`, a plan added hosts and was executed. The same options then refused its `next-hosts.csv`, which 0.4.0 had read.
- **Cause.** Each added host had come to need a VM of its own, and a spare never has one.
- **Fix.** All hosts are added before the first move. So a VM on any added host confirms the idle ones of each cluster that has at most `--spare-hosts` of them, listed spares included.
- **Test.** `NextNightTest.addedSpareOfAnExecutedPlanNeedsNoEdit` and `addedHostThatIsNoSpareOfAnExecutedPlanIsRefused`.
- **Cost.** If the operator adds all hosts but the spare, the files equal those of a complete execution, and the spare counts as existing.
  A plan that adds only spares still needs an edit, because nothing shows that it was executed.
