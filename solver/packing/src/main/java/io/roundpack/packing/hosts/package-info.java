/** Bounds for hosts of several types: cuts, their trees and the search over the host counts. See docs/design/host-types.md. */
@NullMarked
package io.roundpack.packing.hosts;

import org.jspecify.annotations.NullMarked;
