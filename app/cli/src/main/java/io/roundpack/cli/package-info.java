/** The commands: option parsing, printing and exit statuses. */
@NullMarked
package io.roundpack.cli;

import org.jspecify.annotations.NullMarked;
