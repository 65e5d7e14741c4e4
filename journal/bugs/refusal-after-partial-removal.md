# `remove-master` reported a refusal after it had removed a master

- **Found by** a model that checked recorded histories of a cluster.
- **Symptom.** The leader failed while it removed the first of two masters. The next leader completed that and refused the second, and the command exited with 2, which promises no change.
- **Cause.** A refusal of a repeated request was treated like one of the first.
- **Fix.** It exits with 1, and lists the masters.
- **Test.** `MasterChangesTest`.
