# `apply` reported `none` although it had disabled a host

- **Found by** a model that tested release 0.8.0 through its drivers.
- **Symptoms.** Exit status 4 after the power-off and the enable had failed.
- **Cause.** `History.mayHaveChangedPlatform` omitted the disabled hosts.
- **Fix.** They count, and `disabled_hosts` lists them. So does a started move whose VM has left.
- **Tests.** `ApprovedGoalsTest.aHostThatIsLeftDisabledGivesPart`.
