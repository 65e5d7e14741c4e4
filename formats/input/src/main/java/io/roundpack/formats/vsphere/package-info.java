/** The source format of RVTools, and the rules of vSphere that follow from it. */
@NullMarked
package io.roundpack.formats.vsphere;

import org.jspecify.annotations.NullMarked;
