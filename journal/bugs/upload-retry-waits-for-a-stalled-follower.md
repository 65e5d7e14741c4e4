# A failed upload waited for a stalled follower

Found by a model that tested the store.

## How it showed

One follower's disk was stalled, and the other follower was paused for 4 s. Commits stopped for 55 s.

## Cause

The leader repeated an upload only after those to both followers had failed.

## Fix

It repeats a failed upload within about a second, while the other one is pending. A commit still needs one stored upload.

## Tests

`StalledUploadTest`.
