# `resume` replaced the result of an unfinished `apply`

- **Found by** a model that tested the clients.
- **Symptoms.** `apply` then refused the directory, its hosts stayed disabled, and `run-night` failed on every later night.
- **Cause.** `resume` and `fetch` did not look at the journal, and the script took every failure for one that passes.
- **Fix.** Opening a run for writing is refused while an `apply` of it or of its site is unfinished. For a result that 0.8.0 has replaced, the error names the disabled hosts, and the script goes on with the next night.
- **Tests.** `BegunFleetTest.noCommandReplacesItsResults`, `NightExampleTest.onlyANightThatCanBeContinuedLaterDelaysTheNext`.
- **Cost.** A move whose outcome stays unknown keeps its directory from being resumed.
