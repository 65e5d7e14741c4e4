package io.roundpack.migration.order;

import io.roundpack.migration.instance.RunningVm;
import java.util.List;

/**
 * VMs of one unit that move to one host in the same step.
 *
 * @param usesHeadroom whether the move may take its target above the usable capacity
 */
record Transfer(List<RunningVm> vms, int targetHost, boolean usesHeadroom) {}
