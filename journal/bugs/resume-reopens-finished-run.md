# `resume` reopened an optimal run, and waited in the queue for a result that existed

- **Found by** a model that checked histories of clients' requests.
- **Symptom.** After `solve --detach`, `resume` turned a `finished` run back into a queued one. Without a queue, the second closing restarted its age.
- **Cause.** `RunSupervisor.resumeRun` reopened every run with time left, whatever its stop reason.
- **Fix.** `ResumeRules` reopens no run that is optimal or has decided its target, and none at a limit unless the request changes something. That holds for earlier clients too.
- **Test.** `ClusterResumeTest.aResumeDoesNotRestartAnOptimalRun`, `RepeatedRequestTest.aResumeReopensNoRunAtAnUnchangedLimit`.
- **Cost.** None.
