# Concurrent `credentials` commands overwrote each other

**Found by** a model that tested the operator's tools.

**How it showed.** Three commands on one directory all printed "Created". A key could have ended up beside another command's certificate.

**Cause.** `Credentials.generateFiles` looked for the token and then wrote three files without a lock.

**Fix.** The files are written under a file lock, after a second look for the token. Nodes that create missing default credentials use the same method.

**Test.** `RpcTest.onlyOneOfSeveralConcurrentGenerationsSucceeds`.

**Cost.** None.
