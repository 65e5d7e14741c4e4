# A tag of several words and a completed upgrade were refused

- **Found by** a model that tested ordinary nightly inputs.
- **Symptom.** Unreleased code refused the tag `Offline Backup`, and the note `Upgraded 256 GB -> 512 GB, next service 2027`.
- **Cause.** Spaces separated all tags, and any word for the future applied to the whole note.
- **Fix.** A capitalized tag is not split, and a change after a past tense is complete. `Put into maintenance mode before patching` and the location `A01` stay refused: the same text may be a report, or a site.
- **Test.** `HostDescriptionsTest.columnOfTheHostsIsJudgedByItsValues`, `KnownInputIssueTest.harmlessColumnWithAnUnsafeReadingIsAccepted`.
- **Cost.** `Prod Maintenance` is one tag, and no state.
