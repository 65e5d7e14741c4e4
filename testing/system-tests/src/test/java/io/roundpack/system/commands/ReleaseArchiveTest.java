package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.Distribution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ReleaseArchiveTest {
    /** A relative path, which is empty for the page itself, and an anchor, which may be empty. */
    private static final Pattern LINK = Pattern.compile("\\]\\(([^\\s:#)]*)#?([^\\s:)]*)\\)");

    private static final Pattern CODE = Pattern.compile("(?s)```.*?```|`[^`]*`");

    @Test
    void everyRelativeLinkLeadsToAFileAndAHeadingInTheArchive() throws IOException {
        Path installation = Distribution.findInstallation();
        List<String> deadLinks = new ArrayList<>();
        int linkCount = 0;
        for (Path page : CommandTestBase.listPaths(installation)) {
            String text = page.toString().endsWith(".md") ? Files.readString(page) : "";
            for (MatchResult link :
                    LINK.matcher(CODE.matcher(text).replaceAll("")).results().toList()) {
                linkCount++;
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                if (!Files.exists(target)
                        || !(link.group(2).isEmpty() || listAnchors(target).contains(link.group(2)))) {
                    deadLinks.add(installation.relativize(page) + ": " + link.group());
                }
            }
        }

        assertThat(linkCount).isGreaterThan(20);
        assertThat(deadLinks).isEmpty();
    }

    private static List<String> listAnchors(Path page) throws IOException {
        return Files.readAllLines(page).stream()
                .filter(line -> line.matches("#+ .*"))
                .map(heading -> heading.replaceAll("^#+ |[^\\w -]", "")
                        .replace(' ', '-')
                        .toLowerCase(Locale.ROOT))
                .toList();
    }
}
