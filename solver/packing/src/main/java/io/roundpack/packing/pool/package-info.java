/** Branch and cut over the patterns that a placement on the target host count can use. See docs/design/pool-tree.md. */
@NullMarked
package io.roundpack.packing.pool;

import org.jspecify.annotations.NullMarked;
