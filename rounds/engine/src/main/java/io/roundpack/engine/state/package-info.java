/** The state that one round commits and the next one starts from. */
@NullMarked
package io.roundpack.engine.state;

import org.jspecify.annotations.NullMarked;
