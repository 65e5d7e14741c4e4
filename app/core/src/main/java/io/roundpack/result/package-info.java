/** Derives, stores, renders and audits the results of a run. */
@NullMarked
package io.roundpack.result;

import org.jspecify.annotations.NullMarked;
