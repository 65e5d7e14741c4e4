/** The Java API. Start at {@link io.roundpack.api.Run}. */
@NullMarked
package io.roundpack.api;

import org.jspecify.annotations.NullMarked;
