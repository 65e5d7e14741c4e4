# Memory and traffic of a stopped VM counted as storage

- **Found by** a model that tested the fixed input readers with exports.
- **Symptom.** With a resource `RamSizeMB` or `bandwidth_mb`, a valid plan ended with status 9. With `netapp_gb`, a stopped VM overfilled its new host.
- **Cause.** The pattern for memory and traffic missed `ram` before another word and the words for rates, and found `net` inside any word.
- **Fix.** `ram` counts at the start of any word, also in camel case, and `net` only as a word or with a direction or a unit. The words for rates count too.
- **Test.** `StorageResourceTest`.
- **Cost.** A size whose name says neither, such as `assigned_mb`, still counts as storage, which cannot overfill a host. `KnownInputIssueTest.stoppedVmUsesNoMemoryUnderAnUnknownName` shows it. `--column memory=assigned_mb`, or a name that starts with `running_`, states its meaning.
