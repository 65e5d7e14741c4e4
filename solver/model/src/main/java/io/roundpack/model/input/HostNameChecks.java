package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.net.InetAddresses;
import io.roundpack.model.ReadOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** Refuses the rows whose names show a tie to a host that the plan would miss. */
final class HostNameChecks {
    /** Fewer VMs of one pattern, or a shorter host name, may be a coincidence. */
    private static final int MIN_AGENT_COUNT = 3;

    private static final int MIN_HOST_NAME_LENGTH = 3;

    private HostNameChecks() {}

    /** A row on esx1.corp would not keep the planned host esx1 on, nor the reverse. {@code plannedKeys} are lower case. */
    static void checkDomains(List<Cell> hosts, Set<String> plannedKeys, InputErrors errors) {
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

    /**
     * Refuses VMs such as vsa-esx1 and vsa-esx2 on the hosts of those names, unless most VMs are named after their host.
     *
     * @param isMovable tests a row number
     */
    static void checkAgents(
            String nameHeader,
            List<Cell> names,
            List<Cell> hosts,
            IntPredicate isMovable,
            ReadOptions options,
            InputErrors errors) {
        ListMultimap<String, Cell> namesByPattern =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        Map<String, String> shortNames = new HashMap<>();
        for (int index = 0; index < names.size(); index++) {
            Cell name = names.get(index);
            String host = shortNames.computeIfAbsent(
                    hosts.get(index).text(), text -> removeDomain(text.toLowerCase(Locale.ROOT)));
            String text = name.text().toLowerCase(Locale.ROOT);
            if (host.length() >= MIN_HOST_NAME_LENGTH
                    && text.contains(host)
                    && isMovable.test(name.row())
                    && !options.literalValues().contains(name.text())) {
                namesByPattern.put(text.replace(host, "*"), name);
            }
        }
        if (2 * namesByPattern.size() > names.size()) {
            return;
        }
        Multimaps.asMap(namesByPattern).forEach((pattern, cells) -> {
            if (cells.size() >= MIN_AGENT_COUNT) {
                String filter = quoteText(nameHeader + "=" + pattern);
                cells.forEach(cell -> errors.addError(cell.createError(
                        "is named after its host, like VMs on other hosts, so it may be unable to move",
                        ". Pass --agent " + filter + " if they stop with their hosts, --exclude " + filter
                                + " if they keep them on, or --literal-value with the name of each that may move.")));
            }
        });
    }

    private static String removeDomain(String hostName) {
        int dotIndex = hostName.indexOf('.');
        return dotIndex < 0 || InetAddresses.isInetAddress(hostName) ? hostName : hostName.substring(0, dotIndex);
    }
}
