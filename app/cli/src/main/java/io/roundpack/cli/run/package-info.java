/** The commands that act on runs. */
@NullMarked
package io.roundpack.cli.run;

import org.jspecify.annotations.NullMarked;
