# Resuming a run of another build

## Problem

Every change to the solver changes the code version, and 0.1.0 refused to resume a run of another one. Most of a commit
is specified in docs/design/records.md, but three parts mean something only to the build that wrote them: the hints, the paths
inside an open pricing tree, and the replay inputs of tasks that closed packing subtrees.

## Options

| Option | Why not, or what it costs |
|---|---|
| Migrate the hints | Every strategy change would need a converter, for data that a few rounds recompute |
| Drop the hints in memory when the state is read | A replay of the next round reads the parent manifest's hints, so it would differ from the task that ran |
| Start a new ledger from the incumbent | Loses the proven bounds and the frontier, or needs a second kind of round 0 in the verifier |
| **Commit a round without tasks** | Chosen. The audit already accepts abandoned trees, and each manifest names the build of the next round's tasks. It costs one round number |

The spec keeps its bytes, since all manifests must name the same one. Jobs get a spec with the running build's version, so
task ids still cover the code.

Manifests have format 2 from that round on. Without this, 0.1.0 would see its own version in the spec and search a later
build's pricing trees while ignoring their unknown fields. The cost is that 0.1.0 cannot replay the early tasks of an
upgraded directory either. A run that never changes its build keeps format 1.

## `verify --full`

Replays of another build are skipped. Failing every such run was the first idea, but when a root certificate gives the
bound, closed packing subtrees do not matter. The command therefore exits with 0 in that case, and otherwise with 1 and the
build's name.

## False bounds of 0.1.0

`status` and `resume` audit a directory that another build started, and refuse a ledger that fails. Repairing it would need
a round that lowers the bound and reopens pruned subtrees. A new run is simpler.

The test data needed a run with the defect. About 70 random instances of 150 to 300 VMs in 11 dimensions never produced
one, so the stored one comes from 0.1.0's driver with a wrapper that shortens each certificate's `order`. A directory with
the real defect gave the same messages.
