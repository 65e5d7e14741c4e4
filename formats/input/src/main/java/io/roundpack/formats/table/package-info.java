/** Decodes CSV files and workbooks into rows of text, and parses their numbers. */
@NullMarked
package io.roundpack.formats.table;

import org.jspecify.annotations.NullMarked;
