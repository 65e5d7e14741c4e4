/** What {@code apply} needs from a virtualization platform. */
@NullMarked
package io.roundpack.drivers;

import org.jspecify.annotations.NullMarked;
