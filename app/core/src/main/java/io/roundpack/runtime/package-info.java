/** What every process of an installation shares: the task code and the JVM's command line. */
@NullMarked
package io.roundpack.runtime;

import org.jspecify.annotations.NullMarked;
