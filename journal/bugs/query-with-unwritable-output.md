# `status` exited with 0 although its output was lost

**Found by** a model that tested the clients.

**How it showed.** `status DIR --json > FILE` on a full disk left an empty file, with exit status 0 and no message.

**Cause.** `System.out` swallows write errors, and nothing asked for them.

**Fix.** `status`, `list`, `cluster status` and `solve --detach` fail with exit status 1 if a write to the standard output failed. The other commands keep
their exit status, because it says whether a plan on disk may be executed or has been verified.

**Test.** `UnwritableOutputTest`.

**Cost.** None.
