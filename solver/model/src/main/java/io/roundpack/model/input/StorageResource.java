package io.roundpack.model.input;

import com.google.common.base.Splitter;
import java.util.Locale;
import java.util.regex.Pattern;

/** Recognizes the resources that a stopped VM still uses: those named for storage, unless they are its rates, and any other size
 * that is not known to end with the VM. */
final class StorageResource {
    private static final Pattern STORAGE_NAME = Pattern.compile(
            "(?!.*(iops|read|write)).*(disk|storage|(provisioned|used)space|datastore|ssd|hdd|nvme|volume|festplatte|disque|disco).*",
            Pattern.CASE_INSENSITIVE);
    private static final Pattern SIZE_SUFFIX =
            Pattern.compile("(?is).*([mgtp]i?b|bytes)\\W*|.*(provisioned|speicherplatz).*");

    /** The start of a word, also in camel case. */
    private static final String WORD_START = "(?:(?<!\\p{L})|(?-i:(?<=\\p{Ll})(?=\\p{Lu})))";

    /** Memory, in several languages and kinds, and amounts of traffic. */
    private static final Pattern VOLATILE_NAME = Pattern.compile(
            "(?iu)m[e\u00E9]m|(?<!prog|diag|pa)ram(?![a-z]{3}|e)|" + WORD_START + "[vd]?ram"
                    + "|speicher(?!p)|geheugen|minne|muisti|pami|bellek|\u043F\u0430\u043C\u044F\u0442|\u5185\u5B58|\u30E1\u30E2\u30EA"
                    + "|[cg]pu|buffer|huge|swap|cache|(?<!c)heap|rss|working|resident|transfer|gress|iops|read|write"
                    + "|bandwidth|traffic|throughput|durchsatz|network|netz|(ether|inter)net|" + WORD_START
                    + "(v?net(in|out|rx|tx|io|sent|recv|received|up|down|usage|used|total|limit)?|rx|tx)([kmgtp]i?b|bytes)?(?!\\p{L})");

    private static final Pattern RATE_WORD = Pattern.compile(
            ".*(speed|throughput|bandwidth|latency|traffic|durchsatz).*|[kmgt]?i?b(it|yte)?s?ps|[kmgt]bit"
                    + "|(disk|storage)?(io|bw|ops|rate)|tput|tps|busy|queue|sec|second");
    private static final Pattern SIZE_WORD = Pattern.compile("[kmgtp]i?b|size|space|disk|storage|ssd|hdd|nvme|volume");
    private static final Pattern PER_SECOND = Pattern.compile("(?i)(/|(b|bit|bytes?)_|per.?)s(?![a-z])|i/o");
    private static final Splitter WORD_SPLITTER = Splitter.onPattern("[^\\p{L}]+|(?<=\\p{Ll}{2})(?=\\p{Lu})");

    private StorageResource() {}

    /** {@code capacity} is the resource's text in --host, and {@code header} that of its column. */
    static boolean isStorage(String name, String header, String capacity) {
        Unit unit = Unit.findUnit(QuantityText.splitQuantity(capacity).unit());
        // A prefix alone, as in 100k, also counts other things than bytes.
        boolean isSize =
                (unit != null && unit.kind() == Unit.Kind.SIZE && unit.symbol().matches(".*[Bi]"))
                        || SIZE_SUFFIX.matcher(name).matches()
                        || SIZE_SUFFIX.matcher(header).matches();
        return (STORAGE_NAME.matcher(name).matches()
                        || (isSize
                                && !VOLATILE_NAME.matcher(name + " " + header).find()))
                && switch (unit == null ? Unit.Kind.NONE : unit.kind()) {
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
