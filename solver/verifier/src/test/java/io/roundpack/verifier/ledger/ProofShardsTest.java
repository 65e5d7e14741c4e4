package io.roundpack.verifier.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.roundpack.model.Instance;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.CountTreeProducer;
import io.roundpack.verifier.certificate.PackingRules;
import io.roundpack.verifier.ledger.AuditedRun.StoredBound;
import io.roundpack.verifier.proto.ProofTask;
import io.roundpack.verifier.proto.TreePath;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A path is written as steps of the form branching:child_index/child_count, and commas separate paths. */
class ProofShardsTest {
    private static final PackingRules RULES = new PackingRules(new Instance(new long[] {3}, new long[][] {{2}, {2}}));

    @ParameterizedTest
    @ValueSource(strings = {"", "0:0/1", "0:0/1 5:1/2, 0:0/1 5:0/2 7:1/2, 0:0/1 5:0/2 7:0/2"})
    void assignsEachPathOfACoverToOneShard(String paths) throws IOException {
        List<ProofTask> tasks = listShards(paths);

        assertThat(tasks.stream()
                        .flatMap(task -> task.getShard().getPathsList().stream())
                        .map(TreePath::getStepsList))
                .containsExactlyInAnyOrderElementsOf(parsePaths(paths));
        assertThat(tasks).hasSize(Math.min(2, parsePaths(paths).size()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0:0/1 5:0/2                           | not covered
            0:0/1 5:1/2, 0:0/1 5:0/2 7:0/2        | not covered
            0:0/1 5:0/2, 0:0/1 5:0/2              | recorded twice
            0:0/1 5:0/2, 0:0/1 6:1/2              | two different branchings
            0:0/1, 0:0/1 5:0/2                    | together with a descendant
            0:0/1 5:0/1                           | its parent has 2 children
            0:0/1 5:0/2, 0:0/1 5:2/2              | its parent has 2 children
            0:0/2, 0:1/2                          | its parent has 1 children
            """)
    void rejectsPathsThatDoNotCoverTheRoot(String paths, String expectedMessage) {
        assertThatThrownBy(() -> listShards(paths))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void listsEveryShardOfALargePricingTree() throws IOException {
        ByteString certificate = TextFormat.parse("bound:2 prices {prices:1 order:0}", BoundCertificate.class)
                .toByteString();
        StoredBound bound = new StoredBound(
                NodeCertificate.newBuilder()
                        .setBound(2)
                        .setCertificate(certificate)
                        .build(),
                true,
                35_000_000);

        List<ProofTask> tasks =
                ImmutableList.copyOf(ProofShards.iterateShards(RULES, bound, (instance, definition) -> null));

        assertThat(tasks).extracting(task -> task.getShard().getShardCount()).containsOnly(3);
        assertThat(tasks).extracting(task -> task.getShard().getShardIndex()).containsExactly(0, 1, 2);
    }

    private static List<ProofTask> listShards(String paths) throws IOException {
        BoundCertificate certificate =
                TextFormat.parse("bound:2 prices {prices:1 order:0 count_branching {}}", BoundCertificate.class);
        StoredBound bound = new StoredBound(
                NodeCertificate.newBuilder()
                        .setBound(2)
                        .setCertificate(certificate.toByteString())
                        .build(),
                true,
                2 * ProofShards.COUNT_NODES_PER_SHARD);
        CountTreeProducer producer = new CountTreeProducer() {
            @Override
            public List<List<StepRecord>> splitRoot(int pathCount) {
                return parsePaths(paths);
            }

            @Override
            public void writeProof(List<StepRecord> path, Consumer<CountProofStep> sink) {
                throw new UnsupportedOperationException();
            }
        };
        return ImmutableList.copyOf(ProofShards.iterateShards(RULES, bound, (instance, definition) -> producer));
    }

    private static List<List<StepRecord>> parsePaths(String paths) {
        return Splitter.on(',')
                .splitToStream(paths)
                .map(path -> Splitter.on(' ')
                        .omitEmptyStrings()
                        .splitToStream(path)
                        .map(step -> Splitter.onPattern("[:/]").splitToList(step))
                        .map(fields -> StepRecord.newBuilder()
                                .setBranching(Long.parseLong(fields.get(0)))
                                .setChildIndex(Integer.parseInt(fields.get(1)))
                                .setChildCount(Integer.parseInt(fields.get(2)))
                                .build())
                        .toList())
                .toList();
    }
}
