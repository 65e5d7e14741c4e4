/** Executes a verified plan on a platform. See docs/apply.md. */
@NullMarked
package io.roundpack.apply;

import org.jspecify.annotations.NullMarked;
