/** The command-line options that describe an input file and the placement policy. */
@NullMarked
package io.roundpack.cli.input;

import org.jspecify.annotations.NullMarked;
