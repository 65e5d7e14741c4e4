# An empty master joins a replaced one

Found by a model that tried to break [the comparison of addresses](../member-addresses.md).

## How it showed

The members had been changed once. One master was excluded and another lost, and `--cluster` replaced the lost one. It returned and was refused. The third master then started with an empty disk and the right `--cluster`, and followed the returned one. There were two leaders in 4 of 4 runs, and the cluster lacked a confirmed run in the 3 that submitted one to the wrong side.

It also showed once without any change of the members, when the empty master had the outdated `--cluster`. 0.8.0 lost nothing in one run of the first case: it compares no addresses, so all four processes followed one history. It splits in a partition instead.

## Cause

The returned master's old log excluded the first master, so it counted as the only witness that the empty one needed. That argument allows one old disk among the two, and a replaced master is a second one.
The empty master came to agree with it in two ways: through an outdated `--cluster`, or by taking the addresses of the first list above version 0 that named it.

Reading found the same fault with a copy or an image in place of the empty disk, and with intact disks: two replaced masters of three, or three of five, formed a majority beside their successors once all had the first `--cluster` again.

## Fix

A new directory or a copy waits for the excluded master too, and an empty master applies its `--cluster` to a peer's list. Masters record each other's directories, and count a replaced one as a lost disk.
[replaced-masters.md](../replaced-masters.md) has the options and the cost.

## Tests

`ReturnedMasterTest` has one test for each of these cases.
