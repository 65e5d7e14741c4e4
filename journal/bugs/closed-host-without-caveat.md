# Another host's agents closed a host, and the bounds had no caveat

- **Found by** a model that reproduced suspicions from the records.
- **Symptom.** Two hosts each used 31 of 32 cores. The result was `optimal` with a bound of one move, a host to add and no `bound_caveat`.
- **Cause.** Excluded rows were compared with the capacity less the largest agents of any host. The closed host was then left out of the comparison of sizes that sets the caveat.
  A small host that was itself overloaded also closed larger ones.
- **Fix.** `ClusterBuilder` first closes the hosts that are overloaded at their own size, and only then chooses the planned size. The rows of a host that is closed for that size alone
  keep their demands in `instance.json`, which gives the caveat. Older runs have none there, so their results still verify. `check_run.py` now derives whether a caveat is due.
- **Test.** `ClosedHostTest`, `UnplannedRowRunTest.standaloneCheckerRequiresTheCaveatOfAClosedHostAndSumsTheExactDemands`.
- **Cost.** None. Such a host is still emptied, because the search has one host size.
