# next-hosts.csv was refused with a limit on pods or a filter on standalone hosts

**Found by** a model that tested the input tables.

**Symptom.** The first night had a plan, and the second none under the same options, if `Max Pods` differed between nodes or with
`--include cluster=Standalone`. The advice for an empty limit, `--host pods=29`, was refused too, as was `--headroom pods=10%`.

**Cause.** The file calls the limit `pods`, and differing numbers under that header were taken for current counts. It gives a standalone
host its own name as its cluster, which the filter did not match. The resource `pods` is added after a first pass over the input, and that
pass failed on an option that names it.

**Fix.** The `pods` of next-hosts.csv are limits. Its standalone hosts pass `--include` if their label in the VM table does. The first pass
omits the options for `pods`, and such an option plans the limit also if no plan can reach it.
`Max pod count` and `PODS_ALLOC`, which plans exceeded, are limits too. A limit in the form `4/10` is refused if a plan can exceed it (`HostSettingsTest`).

**Tests.** `NextNightTest.podLimitHoldsOnBothNights` and `filterOnStandaloneHostsSelectsThemOnBothNights`.
