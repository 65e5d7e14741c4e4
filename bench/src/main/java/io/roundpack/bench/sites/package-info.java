/** A load test of one cluster with the nights of many sites. */
@NullMarked
package io.roundpack.bench.sites;

import org.jspecify.annotations.NullMarked;
