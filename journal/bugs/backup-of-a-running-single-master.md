# A backup of a running single master was refused without a remedy

Found by a model that tested the operator's tools.

## How it showed

`tar` read the log before a commit, and the file `applied` after it. The restored master refused to start with "The log is truncated or damaged".

## Cause

Those are the same files as after the loss of an acknowledged entry, so the refusal is right. But neither the message nor the manual named `applied`, and the manual had no procedure for backups.

## Fix

The message says what deleting that file does, also if the file itself is damaged. The manual has a section on backups.

## Test

`LogFaultTest.singleMasterNamesTheRemedyForALogThatWasCopiedBeforeACommit`.

## Cost

None.
