/** The commands that run and inspect the nodes of a cluster. */
@NullMarked
package io.roundpack.cli.node;

import org.jspecify.annotations.NullMarked;
