/** Creates or opens a run: its settings, its run.pb and the changes that a resume makes to them. */
@NullMarked
package io.roundpack.setup;

import org.jspecify.annotations.NullMarked;
