/** Reads the hosts table, and writes next-hosts.csv. */
@NullMarked
package io.roundpack.formats.hosts;

import org.jspecify.annotations.NullMarked;
