# A large cluster asked for a host that it did not need

Found by a model that ran large planted inputs.

## How it showed

11,647 VMs with short lists of `allowed_hosts` had to tolerate a failure. The run ended with exit status 7 after 40 s and after 100 s, although a plan on 1,938 of the 4,266 hosts exists.

## Cause

Round 0 adds a standby host as soon as one VM has no restart. Each later search first aimed at the host count of the relaxation, and halved its step after each failure. Its budget ended long before it tried to do with the existing hosts.

## Fix

From 1,000 items on, a search whose incumbent has an added host first repairs it on all existing hosts, with at most half its budget. This input now gets an executable plan with 14 moves in round 0.
That plan keeps 4,255 hosts on, and 100 s with two workers did not improve it: the later attempts still aim too low.

## Tests

`RestartOnExistingHostsTest` has 1,202 VMs, of which one lacks a restart.
