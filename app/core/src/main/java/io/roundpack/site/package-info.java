/** The directory and the delivery of a site, which is an input with several host clusters. */
@NullMarked
package io.roundpack.site;

import org.jspecify.annotations.NullMarked;
