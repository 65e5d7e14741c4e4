# Each cluster that was fetched by id got the whole `--max-moves`

- **Found by** a model that collected a detached input of four clusters without the submitter's directory.
- **Symptom.** Under `--max-moves 10`, four results had status 0, and `apply` made 32 moves.
- **Cause.** Each run stores the whole limit, and only the input's directory applies it to the total.
- **Fix.** Outside that directory, `fetch` selects the plan within an equal share of the limit. The first version took any path two levels below an input's directory for one of its clusters, which a model found. It now reads the index.
- **Test.** `ClusterShareTest.clustersThatAreFetchedByIdStayWithinTheLimitOnTheirTotal`.
- **Cost.** Such a cluster can free fewer hosts than in the input's directory, or exceed its share with status 1. The answer to `--max-hosts` is still that for the one cluster.
