# A shell executed the text of an advised option

- **Found by** a model that compared the readers with earlier releases.
- **Symptom.** A refusal advised an option with a cell's text in double quotes. Pasted into a shell, backticks in a VM's tag ran a command, `$PROD` vanished, and the apostrophe of `Owner's notes` broke the line.
- **Cause.** Arguments were quoted as prose is, or inserted between single quotes without escaping.
- **Fix.** `ShellArguments` quotes every advised argument for a POSIX shell. It also keeps values of over 120 characters whole, and writes a header's line break as a space, so that such advice works.
- **Rejected.** Quoting all text of messages this way would change the errors and filters that earlier runs have stored.
- **Test.** `AdvisedOptionTest`.
- **Cost.** None known. The quotes do not suit PowerShell or `cmd.exe`.
