# A certificate of an untrusted authority left no audit line

- **Found by** a model that tested the operator's tools.
- **Symptom.** After the old authority was removed, its holders were refused, and no log said who or from where.
- **Cause.** Only calls with a trusted certificate reached the audit log. A failed handshake, a call on an older connection and a dropped stream did not.
- **Fix.** Each of the three writes a line. gRPC gives a trust manager no address, so `HandshakeAddresses` records it. Accepting the handshake and refusing the call would have exposed HTTP/2 to anyone.
- **Test.** `TeamCommandTest.untrustedCertificateIsAudited`.
