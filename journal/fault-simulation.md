# Simulating two drivers on one thread

## Problem

The driver is blocking code, and the interesting faults need two of them: one paused, one running. Threads would make a schedule
depend on the operating system, and a driver written as a state machine would be harder to read.

## Decision

A paused driver's successor runs inside the call at which the first one paused: a crash point of the store, or an event of the
simulated cluster. A crash is an exception that unwinds all drivers. This covers every pause point, to any nesting depth, but not two
drivers that alternate step by step. A test checks that a seed gives equal histories, timings included.

## What it found

Schedule 440: a driver was paused after a commit until its deadline, while its successor committed another round. It then had no time
for a job, made no write that the store could reject, and returned its own older round as the result. A driver now
checks the length of the log before it returns.

Of the planted bugs, a subtree dropped from a task's result never reaches the promise checks, because the merge's cover check
rejects it. So a second variant drops one from the committed frontier, where the node count of a tree of known size exposes it.

After that fix, 100,000 schedules passed in 7 minutes on 15 shared cores. They had 1.17 million announced rounds, of which 82,000 were cut
short, 86,000 fenced drivers, and at least 8,500 faults of each kind at each crash point.
