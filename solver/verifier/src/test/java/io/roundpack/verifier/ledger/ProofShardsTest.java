package io.roundpack.verifier.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.ledger.SubtreeList;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun.StoredBound;
import io.roundpack.verifier.proto.ProofTask;
import io.roundpack.verifier.proto.TreePath;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A path is written as steps of the form branching:child_index/child_count, and commas separate paths. */
class ProofShardsTest {
    @Test
    void assignsConsecutivePathsInDepthFirstOrderToEachShard() throws IOException {
        List<ProofTask> tasks = listShards("0:0/1 5:1/2, 0:0/1 5:0/2 7:1/2, 0:0/1 5:0/2 7:0/2");

        assertThat(tasks)
                .extracting(ProofShardsTest::listPaths)
                .containsExactly(parsePaths("0:0/1 5:0/2 7:0/2"), parsePaths("0:0/1 5:0/2 7:1/2, 0:0/1 5:1/2"));
    }

    @Test
    void treeThatOneRoundClosedWholeHasOneShard() throws IOException {
        assertThat(listShards("0:0/1")).extracting(ProofShardsTest::listPaths).containsExactly(parsePaths("0:0/1"));
    }

    @Test
    void twoSiblingsAreProvedAsTheirParent() throws IOException {
        List<ProofTask> tasks = listShards(List.of(
                encodeSubtree(parsePaths("0:0/1 5:0/2").get(0), 1),
                encodeSubtree(parsePaths("0:0/1 5:1/2 7:0/2").get(0), 2)));

        assertThat(tasks)
                .extracting(ProofShardsTest::listPaths)
                .containsExactly(parsePaths("0:0/1 5:0/2"), parsePaths("0:0/1 5:1/2"));
    }

    @Test
    void treeWithoutClosedSubtreesIsProvedFromItsRoot() throws IOException {
        assertThat(listShards(List.of())).extracting(ProofShardsTest::listPaths).containsExactly(parsePaths(""));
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
    void theShardsOfACertificateForHostTypesCoverTheTreeOfEachClaim() throws IOException {
        String argument = "host_types {cuts {prices {" + "claims {tree {count_branching {}}} ".repeat(3) + "}}}";
        SubtreeList firstClaims = encodeSubtree(parsePaths("0:0/3").get(0), 2);
        SubtreeList lastClaim = encodeSubtree(parsePaths("0:2/3 5:0/2").get(0), 2);

        assertThat(listShards(argument, List.of(firstClaims, lastClaim)))
                .extracting(ProofShardsTest::listPaths)
                .containsExactly(parsePaths("0:0/3"), parsePaths("0:1/3, 0:2/3"));
        assertThatThrownBy(() -> listShards(argument, List.of(firstClaims))).hasMessageContaining("not covered");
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
                35_000_000,
                List.of());

        List<ProofTask> tasks = ImmutableList.copyOf(ProofShards.iterateShards(bound));

        assertThat(tasks).extracting(task -> task.getShard().getShardCount()).containsOnly(3);
        assertThat(tasks).extracting(task -> task.getShard().getShardIndex()).containsExactly(0, 1, 2);
    }

    private static List<ProofTask> listShards(String paths) throws IOException {
        return listShards(
                parsePaths(paths).stream().map(path -> encodeSubtree(path, 1)).toList());
    }

    private static List<ProofTask> listShards(List<SubtreeList> closedSubtrees) throws IOException {
        return listShards("prices {prices:1 order:0 count_branching {}}", closedSubtrees);
    }

    private static List<ProofTask> listShards(String argument, List<SubtreeList> closedSubtrees) throws IOException {
        BoundCertificate certificate = TextFormat.parse("bound:2 " + argument, BoundCertificate.class);
        StoredBound bound = new StoredBound(
                NodeCertificate.newBuilder()
                        .setBound(2)
                        .setCertificate(certificate.toByteString())
                        .build(),
                true,
                2 * ProofShards.COUNT_NODES_PER_SHARD,
                closedSubtrees);
        return ImmutableList.copyOf(ProofShards.iterateShards(bound));
    }

    private static SubtreeList encodeSubtree(List<StepRecord> path, int siblingCount) {
        SubtreeList.Builder list = SubtreeList.newBuilder()
                .addSharedLengths(0)
                .addSuffixLengths(path.size())
                .addSiblingCounts(siblingCount);
        path.forEach(step -> list.addBranchings(step.getBranching())
                .addChildCounts(step.getChildCount())
                .addChildIndexes(step.getChildIndex()));
        return list.build();
    }

    private static List<List<StepRecord>> listPaths(ProofTask task) {
        return task.getShard().getPathsList().stream()
                .map(TreePath::getStepsList)
                .toList();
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
