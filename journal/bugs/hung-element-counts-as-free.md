# An element that hung before its first claim counted as free

- **Found by** a model that read the [fix for stragglers](straggler-exclusion-blocks-round.md). Another reproduced it.
- **Symptom.** A straggler got no further array beside an idle node, and its round was cut short after 80 s.
- **Cause.** Every running element without an attempt was expected to claim the speculative one, also on the straggler's hung node.
- **Fix.** Those on a straggler's node do not count, unless an array already waits for the other nodes.
- **Test.** `SlurmBackendTest.elementThatHangsBesideAStragglerIsReplaced`.
- **Cost.** An element that starts slowly beside a straggler can cause up to two more arrays.
