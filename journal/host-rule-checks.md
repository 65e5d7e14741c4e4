# Checking host rules without the model's reduction

**Problem.** The model reduces sizes, agents, labels, allowed hosts, pins and the overcommit rule to host types and restrictions. Before, the verifier checked a
placement by constructing the model's `Plan`. With host types, one fault of the reduction would then pass both the search and its check. A reduction that is too
loose gives an unsafe plan, and one that is too strict gives a false bound that every certificate check accepts.

| Option | Verdict |
|---|---|
| Trust `Workload.acceptsVm` and compare only the ledger's problem with `instance.json` | Finds neither fault |
| Derive the types a second time, and require equality | Ties the verifier to the numbering and to each merge, such as that of resources that no VM needs. Any later merge of near-equal hosts would break stored runs |
| Check plans by names, and check that the types are no stricter, with the model's type of each host as a witness | Chosen. A looser reduction stays valid for the bound, and the check by names covers the plan |

`check_run.py` reads no ledger, so it goes the other way: it takes only the partition of the hosts from `instance.json`, and derives the loosest capacities, counts
and accepted items for each part.

**Ledger format.** Release 0.7.0 ignores unknown protobuf fields, so it would read a run with host types as one on the largest host. Marking only such runs would make the
engine ask the problem for a version. Every new run has format 3 instead, and a run keeps the format that it started with.

**Stored plans and the overcommit rule.** The first version exempted runs of earlier releases, so that all of them still verify. Then `verify --full` called a stored
move of 12 vCPUs to a host of 8 cores safe, which is the reported fault. The rule now applies to every move. A guess that this is rare was wrong: the first stored
run that was written as a test for something else violated it. Such a run still opens, but `verify` and `resume` fail.

**Evidence.** On 1,500 random clusters with 10 random placements each, the verifier and the model agreed on every verdict and host count. On 600 random instances, no random
certificate passed with a bound above the optimum of brute force.
