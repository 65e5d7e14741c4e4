# A test of `cluster start` lost a master on a busy machine

Found by a model that ran the system tests beside other builds.

## How it showed

Once, the third master of `LocalClusterCommandTest.startFollowsAChangeWhoseCommandWasInterrupted` refused connections for two minutes after a restart. Its log was deleted with the test's directory.

## Cause

Not confirmed. The test reserved one port, and its five masters took the following ones, which the kernel assigns to any process and which other tests may have reserved. A master whose port is taken between the check and its start exits.

The first guess was a follower that had missed the removal of two members. Stopped at each of the three intermediate lists, such a master started and caught up.

## Fix

These tests get exclusive ranges below the kernel's ephemeral ports. If no leader is elected, `cluster start` now names the masters that have exited.

## Tests

The assertions are unchanged.
