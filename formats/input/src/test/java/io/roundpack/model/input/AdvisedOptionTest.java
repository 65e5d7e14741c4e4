package io.roundpack.model.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shell must pass on the text of an option that a refusal advises, and execute none of it. */
class AdvisedOptionTest {
    private static final String TEXT = "O'Neil$HOME`>marker`\\\"x!";

    @TempDir
    private Path directory;

    /** In each table, the field with @ has {@link #TEXT} in its place. {@code advice} matches the argument as its group. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name,cpu,@ notes/a,1,do not move | name/h1 | --ignore-column (.*) ignores | @ notes
            name,cpu,Site/a,1,east/b,2,@ HEADER | name/h1 | --include (.*) selects | Site=@ HEADER
            name,cpu,@ affinity/a,1,db | name/h1 | --column (.*) separates | anti_affinity_group=@ affinity
            name,cpu,anti_affinity_group/a,1,@a-b/b,2,@a_b | name/h1 | --literal-value=(.*) if they | @a_b
            name,cpu,@ id/a,1,1/a,2,2 | name/h1 | pass --column (.*) to name | name=@ id
            name,cpu/a,1 | name,@ zone/h1,east/h2,west | --hosts-ignore-column (.*) ignores | @ zone
            name,cpu,@/a,1,2 | name,@/h1,8 | --hosts-ignore-column (.*)\\.$ | @
            name,cpu/a,1 | name,@/h1,do not use | --hosts-column (.*?), | state=@
            """)
    void shellPassesTheTextOn(String vms, String hosts, String advice, String expectedArgument)
            throws IOException, InterruptedException {
        SiteFixture fixture = new SiteFixture(directory).withHosts(insertText(hosts));
        String message = String.valueOf(assertThrows(BadInputException.class, () -> fixture.readRows(insertText(vms)))
                .getMessage());
        Matcher argument = Pattern.compile(advice).matcher(message);
        assertThat(argument.find()).as(message).isTrue();

        Process shell = new ProcessBuilder("sh", "-c", "printf '<%s>' " + argument.group(1))
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(shell.getInputStream().readAllBytes(), UTF_8))
                .isEqualTo("<" + expectedArgument.replace("@", TEXT) + ">");
        assertThat(shell.waitFor()).isZero();
        assertThat(directory.resolve("marker")).doesNotExist();
    }

    private static String insertText(String rows) {
        return rows.replaceAll("@[^,/]*", "\"$0\"").replace("@", TEXT.replace("\"", "\"\""));
    }
}
