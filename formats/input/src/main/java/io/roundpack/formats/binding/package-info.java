/** Gives each column its declared meaning, and collects what is undeclared. */
@NullMarked
package io.roundpack.formats.binding;

import org.jspecify.annotations.NullMarked;
