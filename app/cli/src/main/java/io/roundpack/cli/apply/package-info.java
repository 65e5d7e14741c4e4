/** The commands that act on a virtualization platform. */
@NullMarked
package io.roundpack.cli.apply;

import org.jspecify.annotations.NullMarked;
