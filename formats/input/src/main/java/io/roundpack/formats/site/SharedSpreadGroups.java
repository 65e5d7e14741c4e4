package io.roundpack.formats.site;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.Vm;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Clusters are planned separately, so a spread group may span them only if their hosts share no failure domain. */
final class SharedSpreadGroups {
    private final Map<Optional<String>, String> problemByCluster = new HashMap<>();
    private final Map<Optional<String>, Set<String>> domainsByCluster = new HashMap<>();
    private final HostClusters clusters;

    private record Member(Optional<String> cluster, Vm vm) {}

    SharedSpreadGroups(Map<Optional<String>, List<Vm>> vmsByCluster, HostClusters clusters) {
        this.clusters = clusters;
        Map<String, Map<Optional<String>, Member>> membersByGroup = new LinkedHashMap<>();
        vmsByCluster.forEach((cluster, vms) -> {
            for (Vm vm : vms) {
                vm.spreadGroups()
                        .forEach(group -> membersByGroup
                                .computeIfAbsent(group, key -> new LinkedHashMap<>())
                                .putIfAbsent(cluster, new Member(cluster, vm)));
            }
        });
        membersByGroup.forEach((group, members) -> {
            if (members.size() > 1) {
                checkGroup(group, new ArrayList<>(members.values()));
            }
        });
    }

    /** {@code members} has one VM of each cluster. */
    private void checkGroup(String group, List<Member> members) {
        Map<String, Member> memberByDomain = new HashMap<>();
        for (Member member : members) {
            for (String domain : domainsByCluster.computeIfAbsent(member.cluster(), this::listDomains)) {
                Member other = domain.isEmpty()
                        ? members.get(member.cluster().equals(members.get(0).cluster()) ? 1 : 0)
                        : memberByDomain.putIfAbsent(domain, member);
                if (other != null
                        && !(problemByCluster.containsKey(member.cluster())
                                && problemByCluster.containsKey(other.cluster()))) {
                    String problem = "spread_group " + quoteText(group) + " has VM " + describeMember(other)
                            + " and VM " + describeMember(member) + ", which are planned separately, but "
                            + (domain.isEmpty()
                                    ? "a host of the latter cluster has no failure_domain"
                                    : "both clusters have hosts in failure_domain " + quoteText(domain))
                            + ". Give each cluster's VMs a group of their own, or each cluster domains of its own.";
                    problemByCluster.putIfAbsent(member.cluster(), problem);
                    problemByCluster.putIfAbsent(other.cluster(), problem);
                }
            }
        }
    }

    private static String describeMember(Member member) {
        return member.vm().formatReference() + " in cluster "
                + quoteText(member.cluster().orElse(""));
    }

    /** An empty name stands for unknown domains. */
    private Set<String> listDomains(Optional<String> cluster) {
        Set<String> domains = clusters.listHosts(cluster).stream()
                .filter(Host::acceptsVms)
                .map(Host::failureDomain)
                .collect(Collectors.toCollection(TreeSet::new));
        return domains.isEmpty() ? Set.of("") : domains;
    }

    /** Throws a {@link BadInputException} if a VM of {@code cluster} may end in one domain with a member in another cluster. */
    void checkCluster(Optional<String> cluster) {
        String problem = problemByCluster.get(cluster);
        if (problem != null) {
            throw new BadInputException(problem);
        }
    }
}
