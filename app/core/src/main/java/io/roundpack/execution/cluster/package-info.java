/** Submits, follows, resumes and fetches a run whose driver is on the leader of the masters. */
@NullMarked
package io.roundpack.execution.cluster;

import org.jspecify.annotations.NullMarked;
