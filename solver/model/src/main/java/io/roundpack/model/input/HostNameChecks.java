package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.net.InetAddresses;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Refuses the rows that name a planned host in another spelling, or only by their position. */
final class HostNameChecks {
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

    /** An outline or a merged cell names each host only in its first row. Its other VMs would count as new, and stay behind. */
    static void checkOutline(List<Cell> hosts, ReadOptions options, InputErrors errors) {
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

    static String removeDomain(String hostName) {
        int dotIndex = hostName.indexOf('.');
        return dotIndex < 0 || InetAddresses.isInetAddress(hostName) ? hostName : hostName.substring(0, dotIndex);
    }
}
