/** The list of masters, the connections to them, and its changes by an operator or by exclusion. */
@NullMarked
package io.roundpack.store.replicated.membership;

import org.jspecify.annotations.NullMarked;
