/** The client of a cluster's masters. */
@NullMarked
package io.roundpack.service.client;

import org.jspecify.annotations.NullMarked;
