/** Renders report.html. The package-private records are the variables of its template. */
@NullMarked
package io.roundpack.report;

import org.jspecify.annotations.NullMarked;
