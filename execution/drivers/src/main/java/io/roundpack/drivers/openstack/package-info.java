/** The driver for Nova and Placement. docs/openstack.md describes what it exports. */
@NullMarked
package io.roundpack.drivers.openstack;

import org.jspecify.annotations.NullMarked;
