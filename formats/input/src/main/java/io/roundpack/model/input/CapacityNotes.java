package io.roundpack.model.input;

import static io.roundpack.model.Names.normalizeName;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the quantities within a note or a description of a host. */
final class CapacityNotes {
    /** A number of cores or a size, and the word after it. After a factor, as in "2 x 16 cores", it is only a part. */
    private static final Pattern EMBEDDED_QUANTITY = Pattern.compile(
            "(?i)(?<![\\w.,]|\\d ?[x*\u00D7] ?)(\\d[\\d.,]{0,20}+) ?"
                    + "(?:(cores|vcpus|kernen?|c(?:oe|\u0153)urs|n[u\u00FA]cleos)|[gt]i?b|go|g(?= (?:of )?(?:ram|mem)))\\b(?: (?:of )?\\p{L}++)?");

    /** The cores, perhaps the threads, and the gigabytes, as in "16C/64G" and "16C32T 64G". */
    private static final Pattern ABBREVIATED_SIZE = Pattern.compile(
            "(?i)(?:(?<![\\w.,-])|(?<=\\dx))(\\d{1,3})c(?:/?(\\d{1,3})t)?[ /,]{0,3}(\\d{1,4})(?:g|gi?b)(?![\\w-])");

    /** The number of processors, if their model is followed at once by the cores of one, as in "2x Xeon 6338 32C 256GB". */
    private static final Pattern PROCESSOR_COUNT = Pattern.compile(
            "(?i)\\b([24]) ?[x\u00D7] ?(intel |amd )?(xeon|epyc) (\\p{L}+ )?[\\w-]*\\d{4}\\w* \\d{1,3}c(/?\\d{1,3}t)?,? \\d");

    /** A host's memory is a multiple of this, unlike a link speed such as 10G. */
    private static final int MEMORY_STEP_GIGABYTES = 16;

    /** Gigabits of Ethernet or Fibre Channel. Gb is also typed for gigabytes, so the number or the next word must agree. */
    private static final Pattern LINK_SPEED = Pattern.compile(
            "(1|2\\.5|10|25|40|50|[124]00) ?Gb\\b(?!.*(?i:ram|ddr|dimm|ecc)).*|.*Gb (?i:fc|fibre|fiber|hba|sas|sata|nic|ethernet|iscsi|infiniband)");

    private static final Pattern LINK_HEADER = Pattern.compile("(?i)\\b(hba|fc|fibre|fiber|san)s?\\b");

    private static final Pattern RESTRICTION = Pattern.compile(
            "(?i)(?<!had |was )\\b(only|just|nur|limited|reduced|capped|down to|at most|usable|instead of)\\b");
    private static final Pattern LIMIT_PREFIX =
            Pattern.compile("(?i)\\b(only( has)?|nur|(limited|reduced|down) to|capped at|at most) $");
    private static final Pattern FAULT =
            Pattern.compile("(?i)\\b(fail(ed|ing|ure)|fault|defe[ck]t|degraded|broken|dead\\b|bad\\b)");
    private static final Pattern REPAIR =
            Pattern.compile("(?i)(?<!be |not |yet |until )\\b(replaced|repaired|fixed|resolved)\\b");

    private static final Pattern NOTES_HEADER = Pattern.compile("not(e|iz|as?$)|[ck]omm?ent|remar[kq]|merkung|observa");

    /** The text from a quantity on, if that is the size of a device which no VM uses. */
    private static final Pattern DEVICE_SUFFIX =
            Pattern.compile("(?i)[\\d.,]+ ?\\p{L}+ ((micro.?)?sd|usb|boss|satadom|m\\.2|(raid |l3 )?cache)\\b");

    /** The text from a quantity on, if that is a part, a change, a usage or an earlier capacity. */
    private static final Pattern EXPLAINING_SUFFIX = Pattern.compile(
            "(?i)[\\d.,]+ ?\\p{L}+( (of )?(ram|memory|ddr\\d(-\\d+)?|ecc))*( ?/ ?(socket|cpu)"
                    + "| ?[x*\u00D7] ?(?!64|86)\\d{1,2}"
                    + "| ((per|pro|je|par) (?!host|node|server)\\p{L}+|each|(l?r|u)?dimms?|modules?|sticks?"
                    + "|riegel|cpus?|processors?|more|extra|added|ordered|on order|free|used|in use|before|boot|swap|raid\\d*|drives?|sas|sata|nas|luns?|mirror|flash|hbas?))\\b");

    /** The text from a quantity on, if a change starts from it. */
    private static final Pattern CHANGE = Pattern.compile(
            "(?i)[\\d.,]+ ?\\p{L}+( (of )?(ram|memory|ddr\\d(-\\d+)?|ecc))*( to |\\s*(->|\u2192)\\s*)\\d+ ?([gt]i?b|cores)\\b");

    private static final Pattern FUTURE = Pattern.compile(
            "(?i)\\b(plan(ned)?|pending|next|will|to be|to.?do|scheduled|soon|tomorrow|ordered|requested|geplant)\\b");

    /** The text before a change that has been made. */
    private static final Pattern COMPLETED_CHANGE =
            Pattern.compile("(?i)(^|[,;.] |\\b(ram|memory|was|been) )(upgraded|expanded|extended|increased):? $");

    /** Equal parts of a capacity, as in "2 x 64 GB" and "64 GB x2". */
    private static final Pattern PRODUCT = Pattern.compile(
            "(?i)(?<![\\w.,])(?:(\\d{1,2}) ?[x*\u00D7] ?)?(\\d{1,4}) ?(gi?b|cores)(?: ?[x*\u00D7] ?(?!64|86)(\\d{1,2}))?\\b");

    /** A note that only lists the modules of the memory. The sizes of drives are rarely powers of two. */
    private static final Pattern MODULE_LIST = Pattern.compile(
            "(?i)(\\d{1,2} ?[x*\u00D7] ?)?(8|16|32|64|128) ?(?-i:Gi?B)( ?[x*\u00D7] ?\\d{1,2})?( ram| memory)?");

    /** The text before such a quantity. */
    private static final Pattern EXPLAINING_PREFIX = Pattern.compile(
            "(?i)(\\b(was|had|war|from|von|previously|formerly|originally|add(ed)?|another|ordered|plus|free|used|peak|boot|swap"
                    + "|(upgraded|expanded|extended|increased) (by|with)|(average|avg|current) usage|largest vm has|(?<!of |/)\\d (sockets|cpus|numa nodes) (with|of|mit|\u00E0))(\\W+only)?\\W*|\\+ ?|\\bvm \\(|^\\d+ dimms of )$");

    /** A device, and at most its model or slot, before its size, as in "Tesla T4 16 GB" and "DIMM B3 (32 GB)". */
    private static final Pattern DEVICE_PREFIX = Pattern.compile(
            "(?i)\\b((gpus?|tesla|nvidia|rtx|[ahv][12]00|boss|ssds?|nvme|hdds?|disks?|datastore|partition|volume|cache|drive|raid\\d*|scratch|fc|os on)( \\p{L}*\\d\\w*)?[ :(]+"
                    + "|dimm( \\p{L}?\\d+)? \\()$");

    /** The cores after a processor's model are those of one socket. */
    private static final Pattern PROCESSOR_MODEL =
            Pattern.compile("(?i)\\b(xeon|epyc|ryzen|opteron)\\b[^,;.]{0,24}\\d\\w*(\\W+(with|v\\d))*\\W*$");

    /** The text from a number of cores on, if each of them has two threads. */
    private static final Pattern HYPERTHREADED_CORES = Pattern.compile(
            "(?i)(\\d{1,4}) ?cores\\W+(with (ht|smt|hyper-?threading)\\W*$|(ht|smt|hyper-?threading) (on|enabled)\\b|(?<threads>\\d+) threads)");

    private static final Pattern DEVICE_HEADER = Pattern.compile("boot|cache|raid|swap|dimm|module|processor");

    /** A size of more terabytes than the memory of most hosts is storage. */
    private static final Pattern STORAGE_SIZE =
            Pattern.compile("(?i)([3-9]|\\d\\d)[\\d.,]* ?ti?b\\b(?! (of )?(ram|mem))");

    /** Bounds the text that is searched before each quantity. */
    private static final int MAX_PREFIX_LENGTH = 64;

    private CapacityNotes() {}

    static boolean isNotesHeader(String header) {
        return NOTES_HEADER.matcher(normalizeName(header)).find();
    }

    /** Returns the numbers of the quantities in {@code cell} that may be of {@code family}. */
    static List<Cell> listQuantities(Cell cell, ResourceFamily family) {
        Matcher processors = PROCESSOR_COUNT.matcher(cell.text());
        int socketCount = processors.find() ? Integer.parseInt(processors.group(1)) : 1;
        String text = ABBREVIATED_SIZE
                .matcher(cell.text())
                .replaceAll(size -> Integer.parseInt(size.group(3)) % MEMORY_STEP_GIGABYTES == 0
                        ? socketCount * Integer.parseInt(requireNonNullElse(size.group(2), size.group(1)))
                                + " cores, $3 GB"
                        : size.group());
        return streamMatches(cell.withText(text), family)
                .map(match -> cell.withText(match.group(1)))
                .toList();
    }

    /** As {@link #listQuantities}, but without those that the text explains otherwise. A size of storage is usually that of one drive. */
    static List<Cell> listPossibleCapacities(Cell cell, ResourceFamily family) {
        if (isRestriction(cell.text())
                || (family == ResourceFamily.MEMORY
                        && isNotesHeader(cell.column())
                        && MODULE_LIST.matcher(cell.text()).matches())) {
            return listQuantities(cell.withText(multiplyParts(cell.text())), family);
        }
        if (family == ResourceFamily.STORAGE
                || DEVICE_HEADER.matcher(normalizeName(cell.column())).find()
                || (QuantityText.isQuantity(cell.text()) && !isNotesHeader(cell.column()))) {
            return List.of();
        }
        return streamMatches(cell, family)
                .filter(match -> !isExplained(cell.text(), match.start(), family))
                .map(match -> cell.withText(
                        findThreadCount(cell.text(), match.start()).orElse(match.group(1))))
                .toList();
    }

    /** Returns the quantities of {@code family} that follow a word such as "only" or precede "usable", unless {@code note} explains them otherwise. */
    static List<Cell> listLimits(String note, ResourceFamily family) {
        Cell cell = new Cell(0, "", note, /* isNumeric= */ false);
        return streamMatches(cell, family)
                .filter(match -> (LIMIT_PREFIX
                                        .matcher(note)
                                        .region(Math.max(0, match.start() - MAX_PREFIX_LENGTH), match.start())
                                        .find()
                                || match.group().endsWith(" usable"))
                        && !isExplained(note, match.start(), family))
                .map(match -> cell.withText(match.group(1)))
                .toList();
    }

    /** Replaces each product by its total, if it is the whole note or follows a restricting word. */
    private static String multiplyParts(String text) {
        Set<Integer> startIndexes = MODULE_LIST.matcher(text).matches()
                ? Set.of(0)
                : RESTRICTION
                        .matcher(text)
                        .results()
                        .map(word -> word.end() + 1)
                        .collect(toSet());
        return PRODUCT.matcher(text)
                .replaceAll(product -> startIndexes.contains(product.start())
                        ? IntStream.of(1, 2, 4)
                                        .map(group -> Integer.parseInt(requireNonNullElse(product.group(group), "1")))
                                        .reduce(1, Math::multiplyExact)
                                + " " + product.group(3)
                        : product.group());
    }

    private static Optional<String> findThreadCount(String text, int startIndex) {
        return Optional.of(HYPERTHREADED_CORES.matcher(text).region(startIndex, text.length()))
                .filter(Matcher::lookingAt)
                .map(match -> requireNonNullElse(
                        match.group("threads"), Integer.toString(2 * Integer.parseInt(match.group(1)))));
    }

    private static boolean isExplained(String text, int startIndex, ResourceFamily family) {
        String prefix = text.substring(Math.max(0, startIndex - MAX_PREFIX_LENGTH), startIndex);
        return matchesAt(EXPLAINING_SUFFIX, text, startIndex)
                || (matchesAt(CHANGE, text, startIndex)
                        && (!FUTURE.matcher(text).find()
                                || COMPLETED_CHANGE.matcher(prefix).find()))
                || matchesAt(STORAGE_SIZE, text, startIndex)
                || EXPLAINING_PREFIX.matcher(prefix).find()
                || DEVICE_PREFIX.matcher(prefix).find()
                || (family == ResourceFamily.CPU
                        && PROCESSOR_MODEL.matcher(prefix).find());
    }

    private static boolean matchesAt(Pattern pattern, String text, int startIndex) {
        return pattern.matcher(text).region(startIndex, text.length()).lookingAt();
    }

    private static Stream<MatchResult> streamMatches(Cell cell, ResourceFamily family) {
        return EMBEDDED_QUANTITY
                .matcher(cell.text())
                .results()
                .filter(match -> (match.group(2) != null) == (family == ResourceFamily.CPU)
                        && (family == ResourceFamily.STORAGE
                                ? ResourceFamily.findByMention(match.group()).equals(Optional.of(family))
                                : UnusedCapacities.mayDescribe(match.group(), family)))
                .filter(match -> !isLinkSpeed(cell.column(), match.group()))
                .filter(match -> !matchesAt(DEVICE_SUFFIX, cell.text(), match.start()));
    }

    static boolean isRestriction(String text) {
        return RESTRICTION.matcher(text).find()
                || (FAULT.matcher(text).find() && !REPAIR.matcher(text).find());
    }

    private static boolean isLinkSpeed(String header, String quantity) {
        return Stream.of(header, quantity)
                        .allMatch(text -> ResourceFamily.findByMention(text).isEmpty())
                && (LINK_SPEED.matcher(quantity).matches()
                        || (quantity.contains("Gb")
                                && LINK_HEADER.matcher(header).find()));
    }
}
