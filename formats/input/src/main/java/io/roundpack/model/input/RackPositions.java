package io.roundpack.model.input;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Separates the site in a host's location from its position. VMs move freely between racks. */
final class RackPositions {
    private static final String START = "(?<![\\p{L}\\d])";
    private static final String END = "(?![\\p{L}\\d])";
    private static final String RACK_WORD = "rack|row|slot|cabinet|shelf|chassis|enclosure|\u30E9\u30C3\u30AF";

    /** These words are positions only before a number or a letter, because Baie Comeau is a site. */
    private static final String NUMBERED_RACK_WORD = "cab|schrank|reihe|baie|armario";

    private static final String NUMBER = "(?:[-_ ]?\\d+|[-_ ]\\p{L}\\d*)";

    /** The number in "Rack ABC1" is that of the rack, unlike the first one in "Rack FRA1-03". */
    private static final Pattern NAMED_RACK = Pattern.compile(
            "(?iU)" + START + "(" + RACK_WORD + ")[-_ :#]+(\\p{L}{3,}+)[-_ ]?\\d++(?![-_. ]?\\d)" + END);

    /** As in "DC1-A01". H, S and Z may abbreviate a hall, a site and a zone. */
    private static final String RACK_AFTER_SITE_CODE = "(?<=\\p{L}{2}\\d{1,2}[-_ ])[a-y&&[^hs]]\\d{2}$";

    private static final Pattern FIRST_POSITION = Pattern.compile("(?iU)" + START + "((" + RACK_WORD + ")(?!\\p{L})|("
            + NUMBERED_RACK_WORD + ")" + NUMBER + END + "|[ru]\\d|\\p{L}\\d+[-/ _]u?\\d|" + RACK_AFTER_SITE_CODE + ")");

    /** A word with its name, as in "Rack Alpha", a side of a rack, or a code such as U12. In "Rack TYO-1", the letters may be a site. */
    private static final Pattern POSITION = Pattern.compile(
            "(?iU)(?:(?:" + RACK_WORD + "|aisle|bay|blade|sled|node|enc|(?:rack)?unit|pos|position|ru|he)"
                    + "(?:\\d+\\p{L}?|[- :#]+\\p{L}{1,2}-?\\d+|_a[a-h]\\d+|[ :#]+\\p{L}++(?![-_ ]?\\d))?"
                    + "|(?:" + NUMBERED_RACK_WORD + "|tray|frame|server|platz|side|pdu|(?:ch\\d+[-_ ])?bl)" + NUMBER
                    + "|(?:cold|hot) aisle"
                    + "|top|bottom|middle|upper|lower|left|right|front|rear|back|oben|unten|mitte|links|rechts"
                    + "|(?:\\p{L}?\\d++){1,4}\\p{L}?|\\p{L})" + END);

    /** Any other word keeps its number or letter, as in "DC 2" and "site B". */
    private static final Pattern PART =
            Pattern.compile(POSITION + "|(\\p{L}[\\p{L}\\d]*+(?:[-_ ](?:\\d+|\\p{L})" + END + ")?)");

    private static final CharMatcher SEPARATORS =
            CharMatcher.forPredicate(Character::isLetterOrDigit).negate();

    private static final Pattern LETTERED_RACK =
            Pattern.compile("(?iU)" + START + "(?:rack|row|cabinet)[- :#]+((\\p{L}{2})-?\\d+)");

    /** The columns of a floor grid count from AA. */
    private static final Pattern GRID_COORDINATE = Pattern.compile("(?i)a[a-h]-?\\d+|[a-c]\\p{L}-?\\d{2,}");

    private RackPositions() {}

    /** Returns what may be the site of a location that has only a position: "ny" for "Rack-NY1", and "grid" for all grid coordinates. */
    static Optional<String> findSiteCode(String location) {
        return LETTERED_RACK
                .matcher(location)
                .results()
                .findFirst()
                .filter(rack -> removePosition(location).isEmpty())
                .map(rack -> GRID_COORDINATE.matcher(rack.group(1)).matches()
                        ? "grid"
                        : rack.group(2).toLowerCase(Locale.ROOT));
    }

    /** Returns "Tokyo" for both "Tokyo R1-U12" and "Rack 1, Tokyo". */
    static String removePosition(String location) {
        Matcher position = FIRST_POSITION.matcher(location);
        if (!position.find()) {
            return location;
        }
        return Stream.concat(
                        Stream.of(SEPARATORS.trimTrailingFrom(location.substring(0, position.start()))),
                        PART.matcher(NAMED_RACK
                                        .matcher(location.substring(position.start()))
                                        .replaceAll("$1, $2,"))
                                .results()
                                .map(part -> part.group(1))
                                .filter(Objects::nonNull))
                .collect(joining(" "))
                .strip();
    }
}
