/** The driver that runs a user's program for each action. */
@NullMarked
package io.roundpack.drivers.command;

import org.jspecify.annotations.NullMarked;
