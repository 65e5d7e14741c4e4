# `credentials` replaced the key of an authority without `identity.pem`

- **Found by** a model that tested the operator's tools.
- **Symptom.** A repeated `roundpack credentials ca` destroyed the key and the list of certificates, after the operator had removed `identity.pem`.
- **Cause.** The absence of that file was taken for an interrupted creation, which started again from nothing.
- **Fix.** Creation writes only the files that are missing, and an existing key signs the new identity. A directory that trusts another authority is refused.
- **Test.** `CredentialChangeTest.missingIdentityReplacesNoOtherFile`.
