/** Content-addressed blobs and the fenced commit log of a run. Manifests are opaque to this package. */
@NullMarked
package io.roundpack.store;

import org.jspecify.annotations.NullMarked;
