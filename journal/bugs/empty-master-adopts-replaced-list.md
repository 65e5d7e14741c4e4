# An empty master adopts the list of a replaced one

Found by a model that tried to break [the comparison of addresses](../member-addresses.md).

## How it showed

The members had been changed once. One master was excluded and another lost, and `--cluster` replaced the lost one. It returned and was refused. The third master then started with an empty disk and the right `--cluster`, and followed the returned one. There were two leaders in 4 of 4 runs, and the cluster lacked a confirmed run in the 3 that submitted one to the wrong side.

## Cause

An empty master takes the first list above version 0 that names it, although its `--cluster` has another address for a member. The two then have equal lists, so they see no conflict. The returned master's old log excludes the first master, so it counts as the only witness that is needed.

## Fix

None yet, and none was tried. An empty master may have an outdated `--cluster`, so it cannot simply refuse a list that differs. It could adopt such a list only after a majority of its own `--cluster` has sent it.

## Tests

`ReturnedMasterTest` shows the adoption, and is expected to fail.
