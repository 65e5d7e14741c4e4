# An empty master adopts the list of a replaced one

Found by a model that tried to break [the comparison of addresses](../member-addresses.md).

## How it showed

The members had been changed once. One master was excluded and another lost, and `--cluster` replaced the lost one. It returned and was refused. The third master then started with an empty disk and the right `--cluster`, and followed the returned one. There were two leaders in 4 of 4 runs, and the cluster lacked a confirmed run in the 3 that submitted one to the wrong side.

It also showed once without any change of the members, when the empty master had the outdated `--cluster`. 0.8.0 lost nothing in one run of the first case: it compares no addresses, so all four processes followed one history. It splits in a partition instead.

## Cause

An empty master takes the first list above version 0 that names it, although its `--cluster` has another address for a member. The two then have equal lists, so they see no conflict. The returned master's old log excludes the first master, so it counts as the only witness that is needed.

## Fix

None yet, and none was tried. Refusing the list does not cover an outdated `--cluster`. Both cases need the empty master to trust one peer's old exclusion (`observeOnlyOtherMember`), so it could wait for both other members instead.

## Tests

`ReturnedMasterTest` shows the adoption, and is expected to fail.
