# One failed write ended a master's log until its restart

- **Found by** a model that tested the operator's tools.
- **Symptom.** After its log's disk had been full for a moment, a master wrote no further line, so backups and deletions were not audited.
- **Cause.** The launcher relays stderr through `grep`, which exits at its first write error. Logback's appender stops in the same way for a log file that it writes itself.
- **Fix.** The launcher starts a new `grep` after such an error, and the appender writes through a `PrintStream`, which ignores it.
- **Test.** `LauncherLogTest`.
- **Cost.** The lines that fail are lost. One more idle shell process for each command.
