/** Searches for assignments that meet the failure rules. See docs/design/rule-search.md. */
@NullMarked
package io.roundpack.packing.rules;

import org.jspecify.annotations.NullMarked;
