/** A sparse dual simplex method whose results do not depend on the machine or the JDK. */
@NullMarked
package io.roundpack.packing.simplex;

import org.jspecify.annotations.NullMarked;
