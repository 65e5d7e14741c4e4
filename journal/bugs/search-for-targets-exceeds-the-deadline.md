# Choosing the targets of many stopped VMs exceeded the deadline

Found by a model that tested the [search for targets](storage-missing-depends-on-row-order.md).

- **Symptom.** With 10,800 stopped VMs that did not fit 1,000 hosts, `--deadline 40s` took about 60 s. 0.5.0 took 29 s.
- **Cause.** Only the backtracking was bounded, and the reserve for the output counted no stopped VM.
- **Fix.** The search is omitted above 500,000 pairs of a VM and a host. The reserve covers a test of each pair, and that test is a plain loop. The case takes 13 s.
- **Test.** `RelocationReserveTest`, which failed before. The limit of the search has no test.
- **Failed attempt.** Reserving that time for every input left a short deadline no search. It is reserved only if the storage may be over 75% full.
