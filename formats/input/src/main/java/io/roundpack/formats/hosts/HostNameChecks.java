package io.roundpack.formats.hosts;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.base.CharMatcher;
import com.google.common.net.InetAddresses;
import io.roundpack.formats.site.HostClusters;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.Row;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Refuses the rows that name a planned host in another spelling or only by their position, and the names that are no hosts. */
public final class HostNameChecks {
    private static final Pattern DOMAIN_START = Pattern.compile("\\.\\p{L}");
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
    private static final CharMatcher UPPER_CASE = CharMatcher.forPredicate(Character::isUpperCase);
    private static final Pattern STATE_SUFFIX = Pattern.compile(
            "(?i)[(\\[][^(\\[]{0,20}(maint|wartung|responding|disconnected|standby|off|down|drain|disabled|quarantine)[^(\\[]{0,20}[)\\]]$");

    private HostNameChecks() {}

    /** A row on esx1.corp would not keep the planned host esx1 on, nor the reverse. {@code plannedKeys} are lower case. */
    public static void checkDomains(List<Cell> hosts, Set<String> plannedKeys, InputErrors errors) {
        Map<String, String> keysByShortName = new HashMap<>();
        plannedKeys.forEach(key -> keysByShortName.merge(
                removeDomain(key), key, (first, second) -> first.length() <= second.length() ? first : second));
        for (Cell host : hosts) {
            String key = host.text().toLowerCase(Locale.ROOT);
            String plannedKey = plannedKeys.contains(key) ? null : keysByShortName.get(removeDomain(key));
            if (plannedKey != null && (key.startsWith(plannedKey) || plannedKey.startsWith(key))) {
                errors.addError(host.createError("may be the host " + quoteText(plannedKey) + ". Use one spelling."));
            }
        }
    }

    /** Refuses planned hosts such as esx1 and esx1.corp, unless different clusters show that they are two. */
    public static void checkPlannedNames(
            List<String> names, HostClusters clusters, ReadOptions options, InputErrors errors) {
        Map<String, String> namesByKey = new HashMap<>();
        names.forEach(name -> namesByKey.put(name.toLowerCase(Locale.ROOT), name));
        for (String name : names) {
            DOMAIN_START
                    .matcher(name)
                    .results()
                    .flatMap(match -> Stream.ofNullable(
                            namesByKey.get(name.substring(0, match.start()).toLowerCase(Locale.ROOT))))
                    .filter(shortName ->
                            findSharedCluster(shortName, clusters).equals(findSharedCluster(name, clusters))
                                    && !options.literalValues().contains(name))
                    .findFirst()
                    .ifPresent(shortName -> errors.addColumnError(quoteText(shortName) + " and " + quoteText(name)
                            + " may be one host. Use one spelling, or pass --literal-value " + quoteArgument(name)
                            + " if they are two hosts."));
        }
    }

    /** Returns whether {@code name} is as in vSphere's inventory tree, such as "esx2 (Not responding)". */
    static boolean endsInState(String name) {
        return STATE_SUFFIX.matcher(name).find();
    }

    /** Refuses a host that would receive VMs although its name ends in another state than on. */
    public static void checkStateSuffixes(List<String> usableHosts, ReadOptions options, InputErrors errors) {
        usableHosts.stream()
                .filter(name -> endsInState(name) && !options.literalValues().contains(name))
                .forEach(name -> errors.addColumnError("the host " + quoteText(name)
                        + " ends in a state. Move that to the column state of a --hosts file, or pass --literal-value "
                        + quoteArgument(name) + " if the host is usable."));
    }

    /** Returns the test, by index, for a comment, and for a row that has nothing but a name which is unlike those of most hosts. */
    static IntPredicate createCaptionTest(List<Row> rows, List<String> names) {
        List<Long> valueCounts = rows.stream()
                .map(row -> row.fields().stream()
                        .filter(field -> !field.isEmpty() && !field.equals(Cell.MERGED))
                        .count())
                .toList();
        boolean mostHaveValues =
                2 * valueCounts.stream().filter(count -> count > 1).count() >= rows.size();
        boolean mostAreNumbered =
                2 * names.stream().filter(DIGITS::matchesAnyOf).count() >= Math.max(4, names.size());
        boolean mostAreLowerCase =
                2 * names.stream().filter(UPPER_CASE::matchesNoneOf).count() >= names.size();
        return index -> {
            String name = names.get(index);
            // The first host of a series often has no number, as in pve, pve2 and pve3.
            return name.matches("(?s)(#|//).*")
                    || (valueCounts.get(index) == 1
                            && (!name.matches("[\\p{L}\\d_.-]+")
                                    || (mostAreLowerCase && UPPER_CASE.matchesAnyOf(name))
                                    || ((mostHaveValues || mostAreNumbered)
                                            && DIGITS.matchesNoneOf(name)
                                            && names.stream()
                                                    .noneMatch(
                                                            other -> other.matches(Pattern.quote(name) + "-?\\d+")))));
        };
    }

    /** The cluster of a standalone host has that host's name, in either spelling. */
    private static Optional<String> findSharedCluster(String hostName, HostClusters clusters) {
        return clusters.getHostCluster(hostName).filter(cluster -> !cluster.equals(hostName));
    }

    /** An outline or a merged cell names each host only in its first row. Its other VMs would count as new, and stay behind. */
    public static void checkOutline(List<Cell> hosts, ReadOptions options, InputErrors errors) {
        Set<String> names = new HashSet<>();
        List<Cell> blockStarts = new ArrayList<>();
        for (int index = 0; index < hosts.size(); index++) {
            String text = hosts.get(index).text();
            if (text.isEmpty() ? index == 0 : !names.add(text)) {
                return;
            }
            if (text.isEmpty() && !hosts.get(index - 1).text().isEmpty()) {
                blockStarts.add(hosts.get(index));
            }
        }
        if (blockStarts.size() > 1 && !options.emptyValues().contains("")) {
            blockStarts.forEach(
                    cell -> errors.addError(
                            cell.createError(
                                    "may stand for the host above it, since no host is named twice. Fill in the hosts, or pass --empty-value= if these VMs are new.")));
        }
    }

    public static String removeDomain(String hostName) {
        int dotIndex = hostName.indexOf('.');
        return dotIndex < 0 || InetAddresses.isInetAddress(hostName) ? hostName : hostName.substring(0, dotIndex);
    }
}
