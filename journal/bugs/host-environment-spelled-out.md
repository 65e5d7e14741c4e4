# `--include Env=prod` dropped an idle host marked `Production`

- **Found by** a model that tested workbooks.
- **Symptom.** The plan asked for a new host, with exit status 7. The same happened with `prod;test`, and without the filter both were refused.
- **Cause.** The filter and the comparison of hosts used the literal text.
- **Fix.** `SharedDividers` splits a host's list and resolves the usual spellings of production, test, development and staging to those of the VMs, unless a VM has the host's own text. An idle host that lists every part divides nothing.
- **Test.** `SharedDividersTest.idleHostOfNoPartStaysInItsCluster`.
- **Cost.** `verify --input` of a run of 0.6.0 that dropped such a host reports the difference.
