# `verify` rejected the result of a 0.2.0 client whose leader had been upgraded

- **Found by** a model that tested upgrades.
- **Cause.** The verifier expected the bound of the stored move certificates, which that client could not read.
- **Fix.** A result of a release before 0.3.0 must state the counting bound.
- **Test.** `ResultRetentionTest.theResultOfAnEarlierClientVerifiesBesideTheMoveCertificatesOfALaterLeader`.
- **Cost.** None.
