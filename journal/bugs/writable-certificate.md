# A certificate that every user could write was trusted

**Found by** a model that tested the operator's tools of 0.3.0.

**How it showed.** After `chmod 666 certificate.pem`, `list` connected and exited with 0. The file is the only trust anchor, so whoever
writes it decides which server receives the token.

**Cause.** `Credentials.readFiles` checked the token and the key only.

**Fix.** It also refuses a certificate that the group or others can write, one that belongs to neither root nor the token's owner, and a
directory that every user can write and that has no sticky bit. `credentials` checks the directory before it writes anything.

**Rejected.** Refusing every directory that its group can write would stop installations that were made with `mkdir` under a umask of 002.
A member of the group can only replace the certificate, and the replacement has another owner.

**Tests.** `RpcTest.aCertificateThatOthersCanReplaceIsRefused`, `aCertificateOfAnotherUserIsRefused` and
`noCredentialsAreCreatedInADirectoryThatOthersCanWrite`.

**Cost.** Credentials with such permissions are refused until the `chmod` that the message names.
