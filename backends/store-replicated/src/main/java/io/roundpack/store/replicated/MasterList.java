package io.roundpack.store.replicated;

import com.google.common.net.HostAndPort;
import java.util.List;

/**
 * The members of a cluster as one master knows them.
 *
 * @param clusterId empty until the master knows it
 * @param version zero until the members of the cluster have changed, and higher after each step of a change
 * @param isOnlyVoter whether the master leads without any other
 */
public record MasterList(String clusterId, long version, List<HostAndPort> addresses, boolean isOnlyVoter) {}
