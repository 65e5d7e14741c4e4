package io.roundpack.store.replicated;

import com.google.common.net.HostAndPort;
import java.util.List;

/** @param version zero until the members of the cluster have changed, and higher after each step of a change */
public record MasterList(long version, List<HostAndPort> addresses) {}
