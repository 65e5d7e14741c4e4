package io.roundpack.engine.state;

import com.google.protobuf.ByteString;
import io.roundpack.engine.tree.NodeRange;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.engine.tree.TreePath;
import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.records.ledger.BlobReference;
import io.roundpack.records.ledger.FrontierSegment;
import io.roundpack.records.ledger.TreeSubtrees;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobReader;
import io.roundpack.store.ComputePool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The open subtrees of all trees, sorted by tree id and then in depth-first order. Immutable.
 *
 * <p>A subtree is only ever replaced by its own descendants, so the order holds without sorting, and the descendants
 * of any node are one interval. A segment keeps its blob until an edit touches one of its subtrees.
 */
public final class Frontier {
    private static final int MAX_SEGMENT_SIZE = 4096;
    /** Smaller segments are encoded again with their neighbours, which bounds the number of segments. */
    private static final int MIN_SEGMENT_SIZE = MAX_SEGMENT_SIZE / 4;

    private final List<OpenRange> ranges;
    /** The encoded parts of {@link #ranges}, in order. They cover it after {@link #encodeSegments}. */
    private final List<Segment> segments;

    /** The indexes from {@code start} to {@code end}, exclusive. */
    public record Interval(int start, int end) {
        public int getSize() {
            return end - start;
        }
    }

    /** Replaces the subtrees of {@code interval} with {@code replacements}. */
    public record Edit(Interval interval, List<OpenRange> replacements) {}

    private record Segment(Interval interval, Blob blob) {}

    private Frontier(List<OpenRange> ranges, List<Segment> segments) {
        this.ranges = ranges;
        this.segments = segments;
    }

    /** Returns the frontier in which only the main tree's root is open. */
    public static Frontier createInitial() {
        return new Frontier(List.of(new OpenRange(OpenRange.MAIN_TREE_ID, NodeRange.ROOT, 0, 0)), List.of());
    }

    static Frontier readSegments(BlobReader reader, List<BlobReference> references) throws IOException {
        List<OpenRange> ranges = new ArrayList<>();
        List<Segment> segments = new ArrayList<>();
        for (BlobReference reference : references) {
            ByteString content = Blobs.readContent(reader, reference);
            int start = ranges.size();
            for (TreeSubtrees tree : FrontierSegment.parseFrom(content).getTreesList()) {
                ranges.addAll(TreeRecords.decodeOpenRanges(tree));
            }
            segments.add(new Segment(new Interval(start, ranges.size()), Blob.of(content)));
        }
        return new Frontier(ranges, segments);
    }

    public int getSize() {
        return ranges.size();
    }

    public OpenRange getRange(int index) {
        return ranges.get(index);
    }

    public Interval findTree(int treeId) {
        Interval all = new Interval(0, ranges.size());
        return new Interval(
                findFirst(all, open -> open.treeId() >= treeId), findFirst(all, open -> open.treeId() > treeId));
    }

    /** Returns the subtrees of the main tree whose path starts with {@code node}. */
    public Interval findDescendants(TreePath node) {
        Interval mainTree = findTree(OpenRange.MAIN_TREE_ID);
        int start = findFirst(mainTree, open -> open.getPath().compareDepthFirst(node) >= 0);
        Interval tail = new Interval(start, mainTree.end());
        return new Interval(start, findFirst(tail, open -> !open.getPath().startsWith(node)));
    }

    /** Binary search for the first index at which a monotonic {@code condition} holds. */
    private int findFirst(Interval interval, Predicate<OpenRange> condition) {
        int low = interval.start();
        int high = interval.end();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (condition.test(ranges.get(middle))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Applies {@code edits}, whose intervals must be disjoint and ascending. */
    public Frontier applyEdits(List<Edit> edits) {
        if (edits.isEmpty()) {
            return this;
        }
        Frontier edited = new Frontier(new ArrayList<>(ranges.size()), new ArrayList<>());
        int position = 0;
        for (Edit edit : edits) {
            copyInterval(position, edit.interval().start(), edited);
            edited.ranges.addAll(edit.replacements());
            position = edit.interval().end();
        }
        copyInterval(position, ranges.size(), edited);
        return edited;
    }

    private void copyInterval(int start, int end, Frontier target) {
        if (end - start >= MIN_SEGMENT_SIZE) {
            int offset = target.ranges.size() - start;
            for (Segment segment : segments) {
                Interval interval = segment.interval();
                if (interval.start() >= start && interval.end() <= end && interval.getSize() >= MIN_SEGMENT_SIZE) {
                    Interval moved = new Interval(interval.start() + offset, interval.end() + offset);
                    target.segments.add(new Segment(moved, segment.blob()));
                }
            }
        }
        if (start != end) {
            target.ranges.addAll(ranges.subList(start, end));
        }
    }

    public Frontier removeRanges(BitSet indexes) {
        List<Edit> edits = new ArrayList<>();
        for (int start = indexes.nextSetBit(0); start >= 0; ) {
            int end = indexes.nextClearBit(start);
            edits.add(new Edit(new Interval(start, end), List.of()));
            start = indexes.nextSetBit(end);
        }
        return applyEdits(edits);
    }

    /** Returns an equal frontier in which every subtree belongs to an encoded segment. */
    public Frontier encodeSegments() {
        List<Interval> pending = new ArrayList<>();
        int position = 0;
        for (Segment segment : segments) {
            partitionInterval(position, segment.interval().start(), pending);
            position = segment.interval().end();
        }
        partitionInterval(position, ranges.size(), pending);
        List<Segment> allSegments = new ArrayList<>(segments);
        allSegments.addAll(ComputePool.mapElements(pending, this::encodeSegment));
        allSegments.sort(Comparator.comparingInt(segment -> segment.interval().start()));
        return new Frontier(ranges, allSegments);
    }

    private static void partitionInterval(int start, int end, List<Interval> parts) {
        for (int partStart = start; partStart < end; partStart += MAX_SEGMENT_SIZE) {
            parts.add(new Interval(partStart, Math.min(end, partStart + MAX_SEGMENT_SIZE)));
        }
    }

    private Segment encodeSegment(Interval interval) {
        FrontierSegment.Builder record = FrontierSegment.newBuilder();
        for (int start = interval.start(); start < interval.end(); ) {
            int end = Math.min(
                    interval.end(), findTree(ranges.get(start).treeId()).end());
            record.addTrees(TreeRecords.encodeOpenRanges(ranges.subList(start, end)));
            start = end;
        }
        return new Segment(interval, Blob.of(record.build().toByteString()));
    }

    /** Returns the segments of the result of {@link #encodeSegments}, in order. */
    List<Blob> getBlobs() {
        return segments.stream().map(Segment::blob).toList();
    }

    /** Returns the size of the encoded segments. */
    public long getByteCount() {
        return segments.stream()
                .mapToLong(segment -> segment.blob().content().size())
                .sum();
    }
}
