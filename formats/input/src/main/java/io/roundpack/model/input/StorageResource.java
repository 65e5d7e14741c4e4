package io.roundpack.model.input;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import io.roundpack.model.Names;
import io.roundpack.model.Unit;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Recognizes the resources that a stopped VM may still use: all that are not known to end with the VM. */
final class StorageResource {
    private static final Pattern STORAGE_NAME = Pattern.compile(
            "(?!running_|.*(iops|read|write)).*(disk|storage|(provisioned|used)space|datastore|ssd|hdd|nvme|volume|festplatte|disque|disco).*",
            Pattern.CASE_INSENSITIVE);
    private static final Pattern SIZE_SUFFIX =
            Pattern.compile("(?is).*([mgtp]i?b|bytes)\\W*|.*(provisioned|speicherplatz).*");

    /** The start of a word, also in camel case. */
    private static final String WORD_START = "(?:(?<!\\p{L})|(?-i:(?<=\\p{Ll})(?=\\p{Lu})))";

    /** Memory, in several languages and kinds, and amounts of traffic. */
    private static final Pattern VOLATILE_NAME = Pattern.compile(
            "(?iu)m[e\u00E9]m|(?<!prog|diag|pa)ram(?![a-z]{3}|e)|" + WORD_START + "[vd]?ram"
                    + "|speicher(?!p)|geheugen|minne|muisti|pami|bellek|\u043F\u0430\u043C\u044F\u0442|\u5185\u5B58|\u30E1\u30E2\u30EA"
                    + "|running|[cg]pu|buffer|huge|swap|cache|(?<!c)heap|rss|working|resident|transfer|gress|iops|read|write"
                    + "|bandwidth|traffic|throughput|durchsatz|network|netz|(ether|inter)net|" + WORD_START
                    + "(v?net(in|out|rx|tx|io|sent|recv|received|up|down|usage|used|total|limit)?|rx|tx)([kmgtp]i?b|bytes)?(?!\\p{L})");

    /** What a host counts only for a running VM: processors, devices, slots, power and traffic. */
    private static final Pattern RUNTIME_WORD = Pattern.compile("compute|numa|power|[kmg]hz|[prq]ps"
            + "|((v|m|milli)?core|v?proc|socket|ecu|tpu|fpga|accelerator|nic|vf|slot|licen[cs]e"
            + "|watt|session|connection|packet)s?|pods|vms|instances|tasks");

    /** A count of VMs. In another name, such as vm_size, the singular only says whose resource it is. */
    private static final Pattern VM_COUNT_NAME =
            Pattern.compile("(max|num|total)?(pod|vm|instance|task)(count|num|number|limit|max)?");

    /** Beside such a word, a {@link #RUNTIME_WORD} only says what is stored, as in session_store. */
    private static final Pattern STORE_WORD = Pattern.compile("(?i)" + WORD_START + "(space|store|scratch)");

    private static final Pattern RATE_WORD = Pattern.compile(
            ".*(speed|throughput|bandwidth|latency|traffic|durchsatz).*|[kmgt]?i?b(it|yte)?s?ps|[kmgt]bit"
                    + "|(disk|storage)?(io|bw|ops|rate)|tput|tps|busy|queue|sec|second");
    private static final Pattern SIZE_WORD = Pattern.compile("[kmgtp]i?b|size|space|disk|storage|ssd|hdd|nvme|volume");
    private static final Pattern PER_SECOND = Pattern.compile("(?i)(/|(b|bit|bytes?)_|per.?)s(?![a-z])|i/o");
    private static final Splitter WORD_SPLITTER = Splitter.onPattern("[^\\p{L}]+|(?<=\\p{Ll}{2})(?=\\p{Lu})");

    private StorageResource() {}

    /**
     * Returns whether the resource is storage, or nothing shows what it is. Charging a stopped VM for it cannot overfill a
     * host, whereas omitting it can. {@code hostHeader} is the header that --hosts-column gives it, or empty.
     */
    static boolean mayBeStorage(String name, String header, String capacity, String hostHeader) {
        if (ResourceFamily.MEMORY.getHostHeaders().stream().anyMatch(new Row(0, List.of(hostHeader))::hasColumn)
                && Stream.of(name, header).noneMatch(STORAGE_NAME.asMatchPredicate())) {
            return false;
        }
        Unit unit = findUnit(capacity);
        return isStorage(name, header, capacity)
                || ((unit.isNone() || unit.kind() == Unit.Kind.SIZE)
                        && Stream.of(name, header).noneMatch(StorageResource::endsWithVm));
    }

    private static boolean endsWithVm(String name) {
        return VOLATILE_NAME.matcher(name).find()
                || namesRate(name)
                || ResourceFamily.findByMention(name)
                        .filter(family -> family != ResourceFamily.STORAGE)
                        .isPresent()
                || VM_COUNT_NAME.matcher(Names.normalizeName(name)).matches()
                || (!STORE_WORD.matcher(name).find()
                        && WORD_SPLITTER
                                .splitToStream(name)
                                .anyMatch(word -> RUNTIME_WORD
                                        .matcher(word.toLowerCase(Locale.ROOT))
                                        .matches()));
    }

    private static Unit findUnit(String capacity) {
        return requireNonNullElse(
                Unit.findUnit(QuantityText.splitQuantity(capacity).unit()), Unit.NONE);
    }

    /**
     * Returns whether the resource is named for storage and is no rate, or is another size but memory and traffic. {@code
     * capacity} is its text in --host, and {@code header} that of its column.
     */
    static boolean isStorage(String name, String header, String capacity) {
        Unit unit = findUnit(capacity);
        // A prefix alone, as in 100k, also counts other things than bytes.
        boolean isSize = (unit.kind() == Unit.Kind.SIZE && unit.symbol().matches(".*[Bi]"))
                || SIZE_SUFFIX.matcher(name).matches()
                || SIZE_SUFFIX.matcher(header).matches();
        return (STORAGE_NAME.matcher(name).matches()
                        || (isSize
                                && !VOLATILE_NAME.matcher(name + " " + header).find()))
                && switch (unit.kind()) {
                    case SIZE -> true;
                    case FREQUENCY, DATA_RATE, OPERATION_RATE -> false;
                    // The suffix m is also typed for megabytes.
                    case NONE, CORES -> !namesRate(name) && !namesRate(header);
                };
    }

    /** The last noun decides: high_speed_disk is storage, and disk_speed is not. */
    private static boolean namesRate(String name) {
        boolean isRate = false;
        for (String word : WORD_SPLITTER.split(name)) {
            String key = word.toLowerCase(Locale.ROOT);
            isRate = RATE_WORD.matcher(key).matches()
                    || (isRate && !SIZE_WORD.matcher(key).matches());
        }
        return isRate || PER_SECOND.matcher(name).find();
    }
}
