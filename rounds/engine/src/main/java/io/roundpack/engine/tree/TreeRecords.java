package io.roundpack.engine.tree;

import com.google.protobuf.ByteString;
import io.roundpack.engine.proto.CoverList;
import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.ledger.TreeSubtrees;
import io.roundpack.search.BoundTree;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import java.util.ArrayList;
import java.util.List;

/** Converts subtrees, covers and bound trees to and from their stored form. */
public final class TreeRecords {
    private TreeRecords() {}

    /** Encodes a non-empty list of subtrees of one tree. A column of zeros is omitted. */
    public static TreeSubtrees encodeOpenRanges(List<OpenRange> ranges) {
        TreeSubtrees.Builder record =
                TreeSubtrees.newBuilder().setTreeId(ranges.get(0).treeId());
        SubtreeListWriter writer = new SubtreeListWriter();
        boolean hasVisits = false;
        for (OpenRange open : ranges) {
            writer.addRange(open.range());
            record.addVisitCounts(open.visitCount()).addSizeClasses(open.sizeClass());
            hasVisits |= open.visitCount() > 0;
        }
        if (!hasVisits) {
            record.clearVisitCounts();
        }
        return record.setSubtrees(writer.buildList()).build();
    }

    public static List<OpenRange> decodeOpenRanges(TreeSubtrees record) {
        SubtreeListReader reader = new SubtreeListReader(record.getSubtrees());
        List<OpenRange> ranges = new ArrayList<>();
        for (int index = 0; reader.hasNext(); index++) {
            int visitCount = record.getVisitCountsCount() == 0 ? 0 : record.getVisitCounts(index);
            ranges.add(new OpenRange(record.getTreeId(), reader.readRange(), visitCount, record.getSizeClasses(index)));
        }
        return ranges;
    }

    /** Encodes one cover for each of {@code inputs}. */
    public static CoverList encodeCovers(List<OpenRange> inputs, List<Cover> covers) {
        CoverList.Builder record = CoverList.newBuilder();
        SubtreeListWriter writer = new SubtreeListWriter();
        for (int index = 0; index < inputs.size(); index++) {
            Cover cover = covers.get(index);
            record.addClosedCounts(cover.closed().size())
                    .addOpenCounts(cover.open().size());
            writer.setReference(inputs.get(index).getPath());
            for (ClosedRange closed : cover.closed()) {
                writer.addRange(closed.range());
                record.addBounds(closed.bound());
            }
            for (OpenRange open : cover.open()) {
                writer.addRange(open.range());
                record.addVisitCounts(open.visitCount()).addSizeClasses(open.sizeClass());
            }
        }
        return record.setSubtrees(writer.buildList()).build();
    }

    public static List<Cover> decodeCovers(List<OpenRange> inputs, CoverList record) {
        SubtreeListReader reader = new SubtreeListReader(record.getSubtrees());
        List<Cover> covers = new ArrayList<>(inputs.size());
        int closedIndex = 0;
        int openIndex = 0;
        for (OpenRange input : inputs) {
            int closedCount = record.getClosedCounts(covers.size());
            int openCount = record.getOpenCounts(covers.size());
            if (closedCount + openCount == 0) {
                covers.add(Cover.UNSEARCHED);
                continue;
            }
            reader.setReference(input.getPath());
            List<ClosedRange> closed = new ArrayList<>(closedCount);
            for (; closed.size() < closedCount; closedIndex++) {
                closed.add(new ClosedRange(reader.readRange(), record.getBounds(closedIndex)));
            }
            List<OpenRange> open = new ArrayList<>(openCount);
            for (; open.size() < openCount; openIndex++) {
                open.add(new OpenRange(
                        input.treeId(),
                        reader.readRange(),
                        record.getVisitCounts(openIndex),
                        record.getSizeClasses(openIndex)));
            }
            covers.add(new Cover(closed, open));
        }
        return covers;
    }

    public static BoundTreeRecord encodeTree(int treeId, BoundTree tree) {
        Step rootStep = tree.rootChildren().path().get(0);
        return BoundTreeRecord.newBuilder()
                .setTreeId(treeId)
                .addAllNode(encodePath(tree.nodePath()))
                .setBound(tree.bound())
                .setDefinition(tree.definition())
                .setRootBranching(rootStep.branching())
                .setRootChildCount(rootStep.childCount())
                .build();
    }

    public static BoundTree decodeTree(BoundTreeRecord record) {
        Step rootStep = new Step(record.getRootBranching(), record.getRootChildCount(), 0);
        return new BoundTree(
                decodePath(record.getNodeList()),
                record.getBound(),
                record.getDefinition(),
                new Subtree(List.of(rootStep), rootStep.childCount()));
    }

    public static NodeCertificate encodeCertificate(List<Step> nodePath, int bound, ByteString certificate) {
        return NodeCertificate.newBuilder()
                .addAllNode(encodePath(nodePath))
                .setBound(bound)
                .setCertificate(certificate)
                .build();
    }

    public static List<StepRecord> encodePath(List<Step> path) {
        return path.stream()
                .map(step -> StepRecord.newBuilder()
                        .setBranching(step.branching())
                        .setChildCount(step.childCount())
                        .setChildIndex(step.childIndex())
                        .build())
                .toList();
    }

    public static List<Step> decodePath(List<StepRecord> path) {
        return path.stream()
                .map(step -> new Step(step.getBranching(), step.getChildCount(), step.getChildIndex()))
                .toList();
    }
}
