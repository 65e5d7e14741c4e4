# Rules that name a host or another VM were ignored

- **Found by** a model that tested the input readers.
- **Symptom.** VMs moved despite the tag `pin_n2`, the notes "must stay on esx2" and "keep apart from a", a group cell with another VM's name, `scheduler_hints`,
  `DrsAutomationLevel` Disabled in all rows, a pool below `ESX Agents`, or a column with `esx1.west` beside the current host `esx1.east`.
- **Cause.** Tags and notes were matched against fixed words, never against the names in the file. A policy counted only where rows differed, and hosts were compared without their domains.
- **Fix.** `HostStems` recognizes the names of hosts in tags and notes, and `PartnerGroups` those of VMs in groups. A tag for the current host pins, the pool holds agents,
  and the rest is refused. "Only allowed from this host" is no longer refused.
- **Test.** `RuleValueTest.valueWithTwoReadingsIsRefused`, `tagWithTheCurrentHostIsAPin`, `hostOfAnotherDomainIsAnotherHost`, `poolBelowTheAgentPoolHoldsAgents`.
- **Cost.** A fleet that disables DRS for every VM needs `--ignore-column`.
