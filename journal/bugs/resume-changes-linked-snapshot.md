# `resume` damaged a snapshot that was made of hard links

- **Found by** a model that tested the staging of result files.
- **Cause.** That change no longer replaced an unchanged `rounds.jsonl` when a directory was opened, so new lines also reached the copy of `cp -al`.
- **Fix.** `RoundLog` replaces the file before its first append. A directory on a full disk still opens.
- **Test.** `DirectoryOwnershipTest.aResumeChangesNoSnapshotOfHardLinks`.
- **Cost.** None.
