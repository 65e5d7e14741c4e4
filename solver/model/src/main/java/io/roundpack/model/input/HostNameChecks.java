package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.net.InetAddresses;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Refuses the rows that name a planned host in another spelling. */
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

    static String removeDomain(String hostName) {
        int dotIndex = hostName.indexOf('.');
        return dotIndex < 0 || InetAddresses.isInetAddress(hostName) ? hostName : hostName.substring(0, dotIndex);
    }
}
