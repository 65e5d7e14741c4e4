package io.roundpack.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class HelpTest {
    static Stream<String> listExamples() {
        return collectExamples(Main.createCommandLine()).distinct();
    }

    private static Stream<String> collectExamples(CommandLine command) {
        String footer =
                String.join("\n", command.getCommandSpec().usageMessage().footer());
        return Stream.concat(
                footer.replace("\\\n", "").lines().filter(line -> line.startsWith("  roundpack ")),
                command.getSubcommands().values().stream().flatMap(HelpTest::collectExamples));
    }

    @ParameterizedTest
    @MethodSource("listExamples")
    void everyExampleIsAValidCommand(String example) {
        String[] arguments = Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(example)
                .skip(1)
                .toArray(String[]::new);

        assertThat(Main.createCommandLine(arguments).parseArgs(arguments).hasSubcommand())
                .isTrue();
    }
}
