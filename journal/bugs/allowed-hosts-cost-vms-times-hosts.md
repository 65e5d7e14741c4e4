# Many lists of allowed hosts cost VMs times hosts

Found by a model that tested the limits.

## How it showed

100,000 VMs with their own lists of five hosts and a tolerated failure had a result after 110 s, with a deadline of 60 s. On 25,000 hosts, such lists exhausted the documented heap of 2 GiB, and the run had no result.

## Cause

Each list was a bitmap over all hosts, of up to 3 KB for three names. The reader, the driver's problem and the verifier each had a copy.
First fit, the restart planner, the failure analysis and the audit of the relaxation visited every pair of a list and a host.

## Fix

A first attempt made three of those steps visit only words or set bits, and still had no result after 80 s.
Now every list is an `IndexSet`, whose memory and time grow with its members, and the steps visit only the hosts of a short list. [The design](../host-lists.md) has the numbers.

## Tests

Both tests of `AllowedHostsScaleTest`, which were expected to fail. `IndexSetTest` compares the sets with `BitSet`.
