# Identities

## Problem

One token and one server key were in every credentials directory. So any client or worker could read, cancel and delete every run, or pose as a master, and no log said who had.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where the role is stated | A table of tokens in the catalog; the certificate | The certificate. Workers serve each other and have no catalog, and a master must authenticate its peers before it has a log |
| Who may pose as a server | One server name; one for each role | One for each role. With one name, any of a thousand workers could pose as a master and collect the runs with their VM names |
| How a revocation spreads | In the replicated log; a file that every process follows | The file. The log reaches neither workers nor clients, cannot revoke a master that the quorum needs, and a restored backup would undo a revocation. The price is that the operator copies the file |
| Another team's run | `NOT_FOUND`; `PERMISSION_DENIED` | The latter. A client that resumes takes `NOT_FOUND` for a lost run and submits it again, and an id with 32 random bits reveals nothing else |
| Expiry | A lifetime with renewal; none | None, as before: a clock must not stop a night. Rotation and revocation need no restart instead |
| The directory of `roundpack credentials` | Only an authority; an authority that also has every role | The latter. `cluster start` needs no set-up, and an installation that copies one directory everywhere, as the manual of 0.7.0 says, keeps working |
| The upgrade | Accept the token beside certificates; stop and start | Stop and start. Every client of 0.7.0 has the old server key, so nothing can be derived from it |

## What a connection hides

A connection keeps the certificates of its handshake, and masters keep theirs for weeks. So three things happen after the handshake. The server checks the revocation for
each call, and the trust again after each change of its files. A channel opens a new connection when its own files change, since its calls would otherwise fail once
the old certificate is revoked. And a revoked worker's stream is not closed but ignored: the lease then ends the session by the path that every lost worker takes, where
closing the call would make the scheduler's next message throw.

Our wrong guess was that a new connection presents the new certificate. TLS 1.3 resumed the earlier session, with the revoked certificate, so clients now resume none.

The certificate and its key share one file, because two files cannot be replaced at once.
