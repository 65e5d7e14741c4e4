/** The packing tree: Ryan-Foster branching on VM types. docs/design/proofs.md defines it. */
@NullMarked
package io.roundpack.packing.tree;

import org.jspecify.annotations.NullMarked;
