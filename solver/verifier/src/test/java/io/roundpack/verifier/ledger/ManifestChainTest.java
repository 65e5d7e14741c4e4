package io.roundpack.verifier.ledger;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.roundpack.model.HostSupply;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManifestChainTest {
    private static final String PREVIOUS =
            "incumbent_objective:5 main_node_count:10 bound_node_count:20 complete_task_count:1";
    private static final String MANIFEST = """
            format_version:2 code_version:"test" round:1 parent_sha256:"parent" incumbent_objective:5
            task_count:1 complete_task_count:2 main_node_count:11 bound_node_count:22""";

    /** The link has no state_digest, so the last row shows that it passes every other check. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            format_version:1      | format_version
            format_version:3      | format_version
            round:2               | round
            parent_sha256:"other" | parent_sha256
            spec {size:1}         | spec differs
            incumbent_objective:6 | rose from 5 to 6
            round:1               | state_digest
            """)
    void rejectsABrokenLink(String change, String expectedMessage) throws IOException {
        Manifest manifest = parseManifest(MANIFEST, change);
        Manifest previous = parseManifest(PREVIOUS, "");

        assertThatThrownBy(() -> ManifestChain.checkLink(1, manifest, previous, ByteString.copyFromUtf8("parent")))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            round:1               | index:1                                       | task index
            round:1               | closed_bounds:5                               | closed_bounds
            round:1               | closed_bounds:4 closed {shared_lengths:0}     | below incumbent_objective
            main_node_count:12    | index:0                                       | main_node_count
            bound_node_count:21   | index:0                                       | bound_node_count
            complete_task_count:3 | index:0                                       | complete_task_count
            cut_short:true        | index:0                                       | cut_short
            task_count:2          | index:0                                       | cut_short
            """)
    void rejectsTasksThatContradictTheManifest(String change, String task, String expectedMessage) throws IOException {
        Manifest manifest = parseManifest(MANIFEST, change);
        Manifest previous = parseManifest(PREVIOUS, "");
        RoundLedger ledger =
                TextFormat.parse("tasks {main_node_count:1 bound_node_count:2 " + task + "}", RoundLedger.class);

        assertThatThrownBy(() -> ManifestChain.checkTasks(manifest, previous, ledger))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    /** The link has no state_digest, so that message shows that it passes the check of the format. */
    @ParameterizedTest
    @CsvSource({
        "3, 2, format_version",
        "4, 3, format_version",
        "3, 4, format_version",
        "5, 5, format_version",
        "3, 3, state_digest",
        "4, 4, state_digest"
    })
    void requiresOneKnownFormatFromFormat3On(int previousVersion, int version, String expectedMessage)
            throws IOException {
        Manifest manifest = parseManifest(MANIFEST, "format_version:" + version);
        Manifest previous = parseManifest(PREVIOUS, "format_version:" + previousVersion);

        assertThatThrownBy(() -> ManifestChain.checkLink(1, manifest, previous, ByteString.copyFromUtf8("parent")))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void requiresFormat3ForAHostSupply() throws IOException {
        HostSupply supply = new HostSupply(List.of(), List.of(), ImmutableIntArray.of(), 2);
        Manifest manifest = parseManifest(MANIFEST, "");

        ManifestChain.checkProblemFormat(manifest, HostSupply.IDENTICAL);
        ManifestChain.checkProblemFormat(parseManifest(MANIFEST, "format_version:3"), supply);
        assertThatThrownBy(() -> ManifestChain.checkProblemFormat(manifest, supply))
                .hasMessageContaining("format_version (2) must be 3");
    }

    private static Manifest parseManifest(String text, String change) throws IOException {
        return TextFormat.parse(text, Manifest.class).toBuilder()
                .mergeFrom(TextFormat.parse(change, Manifest.class))
                .build();
    }
}
