/** An in-process backend and synthetic problems, for the tests and benchmarks of this and other modules. */
@NullMarked
package io.roundpack.engine.testing;

import org.jspecify.annotations.NullMarked;
