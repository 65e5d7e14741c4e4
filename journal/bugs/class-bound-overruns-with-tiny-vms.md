# A task of the class bound took many times its budget beside tiny VMs

- **Found by** a model that reviewed the tests. It suspected that a mix of tiny and large VMs passes the limit of 64 VMs per host.
- **Symptom.** 20,000 VMs with 48 samples, of which 330 fill a host and the others fit 500 to one: a task with a budget of 1 s took 17.7 s, and counted 0.83 s of work.
- **Cause.** A column that no longer fitted after a refinement lost one entry at a time, and was sorted and checked after each. That is quadratic in its length, and was not counted. The limit only hid it, since it tests the mean.
- **Fix.** A binary search finds the same prefix. The task took 3.4 s in a cold JVM, with the same result and the same counted work. Each figure is from one run.
- **Wrong guess.** With two to five dimensions, 500 VMs per host showed no such overrun in eight runs of 20,000 to 250,000 VMs. Rounding to classes changes the demands most with many samples.
- **Test.** `UnboundedStepTest.classBoundEndsNearItsBudgetWithManyVmsPerHost`.
