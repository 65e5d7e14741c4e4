package io.roundpack.packing.classes;

import io.roundpack.model.Instance;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Splits classes at a demand in one dimension, each time where the rounding loses the most price that one split can recover. */
final class ClassSplitter {
    private static final int BIN_COUNT = 32;
    private static final int ITEM_WORK_PER_DIMENSION_PAIR = 2;
    private static final int BOX_WORK_PER_DIMENSION_PAIR = 150;

    private final int width;
    private final WorkBudget budget;

    /** The items, with each class in one range. */
    private final int[] order;

    /** The relative demands and the slopes, by index in {@link #order} and then by the position of a dimension. */
    private final float[] sizes;

    private final float[] slopes;

    /** By bin, then position. */
    private final float[] binMinima;

    private final float[] binSlopes;
    private final int[] binCounts = new int[BIN_COUNT];

    /** A range of {@link #order}, whose best split gives the upper part the sizes from {@code limit} on at {@code position}. */
    private record Box(int start, int end, double gain, int position, float limit) {}

    private ClassSplitter(Instance instance, PriceSlopes priceSlopes, int[] order, WorkBudget budget) {
        this.order = order;
        this.budget = budget;
        width = priceSlopes.dimensions.length;
        sizes = new float[order.length * width];
        slopes = new float[sizes.length];
        for (int index = 0; index < order.length; index++) {
            int item = order[index];
            for (int position = 0; position < width; position++) {
                int dimension = priceSlopes.dimensions[position];
                sizes[index * width + position] = (float)
                        ((double) instance.getDemand(item, dimension) / (double) instance.getCapacity(dimension));
            }
            System.arraycopy(priceSlopes.slopes, priceSlopes.cellByItem[item] * width, slopes, index * width, width);
        }
        binMinima = new float[BIN_COUNT * width];
        binSlopes = new float[BIN_COUNT * width];
    }

    /** Returns a label for each item that refines {@code labels}, with {@code classCount} values unless no split is left. */
    static int[] splitClasses(Instance instance, PriceSlopes slopes, int[] labels, int classCount, WorkBudget budget) {
        int[][] itemsByLabel = ItemClasses.groupItems(labels);
        ClassSplitter splitter = new ClassSplitter(
                instance,
                slopes,
                Arrays.stream(itemsByLabel).flatMapToInt(Arrays::stream).toArray(),
                budget);
        Queue<Box> boxes = new PriorityQueue<>(
                Comparator.comparingDouble((Box box) -> -box.gain).thenComparingInt(Box::start));
        int start = 0;
        for (int[] items : itemsByLabel) {
            if (items.length > 0) {
                boxes.add(splitter.createBox(start, start + items.length));
            }
            start += items.length;
        }
        while (boxes.size() < classCount && boxes.element().gain > 0) {
            WorkBudget.checkInterrupt();
            Box box = boxes.remove();
            int middle = splitter.partitionItems(box);
            boxes.add(splitter.createBox(box.start, middle));
            boxes.add(splitter.createBox(middle, box.end));
        }
        int[] refined = new int[labels.length];
        for (Box box : boxes) {
            for (int index = box.start; index < box.end; index++) {
                refined[splitter.order[index]] = box.start;
            }
        }
        return refined;
    }

    /** Returns the start of the upper part. */
    private int partitionItems(Box box) {
        int middle = box.start;
        for (int index = box.start; index < box.end; index++) {
            if (sizes[index * width + box.position] < box.limit) {
                int item = order[index];
                order[index] = order[middle];
                order[middle] = item;
                swapRows(sizes, index, middle);
                swapRows(slopes, index, middle++);
            }
        }
        return middle;
    }

    private void swapRows(float[] values, int first, int second) {
        for (int position = 0; position < width; position++) {
            float value = values[first * width + position];
            values[first * width + position] = values[second * width + position];
            values[second * width + position] = value;
        }
    }

    private Box createBox(int start, int end) {
        float[] minima = Arrays.copyOfRange(sizes, start * width, (start + 1) * width);
        float[] maxima = minima.clone();
        for (int index = start + 1; index < end; index++) {
            for (int position = 0; position < width; position++) {
                minima[position] = Math.min(minima[position], sizes[index * width + position]);
                maxima[position] = Math.max(maxima[position], sizes[index * width + position]);
            }
        }
        Box best = new Box(start, end, 0, 0, 0);
        for (int position = 0; position < width; position++) {
            if (minima[position] < maxima[position]) {
                fillBins(start, end, position, minima[position], maxima[position]);
                best = selectSplit(best, position, minima);
                budget.charge(
                        ((long) ITEM_WORK_PER_DIMENSION_PAIR * (end - start) + BOX_WORK_PER_DIMENSION_PAIR) * width);
            }
        }
        return best;
    }

    private void fillBins(int start, int end, int splitPosition, float minSize, float maxSize) {
        Arrays.fill(binCounts, 0);
        Arrays.fill(binMinima, Float.POSITIVE_INFINITY);
        Arrays.fill(binSlopes, 0);
        double scale = BIN_COUNT / (double) (maxSize - minSize);
        for (int index = start; index < end; index++) {
            int bin = Math.min(BIN_COUNT - 1, (int) ((sizes[index * width + splitPosition] - minSize) * scale));
            binCounts[bin]++;
            for (int position = 0; position < width; position++) {
                binMinima[bin * width + position] =
                        Math.min(binMinima[bin * width + position], sizes[index * width + position]);
                binSlopes[bin * width + position] += slopes[index * width + position];
            }
        }
    }

    /** Returns the better of {@code box} and its splits between two bins. */
    private Box selectSplit(Box box, int splitPosition, float[] boxMinima) {
        double[] lowerGains = new double[BIN_COUNT];
        Part lower = new Part(boxMinima);
        for (int bin = 0; bin < BIN_COUNT; bin++) {
            lowerGains[bin] = binCounts[bin] > 0 ? lower.addBin(bin) : lowerGains[bin - 1];
        }
        Box best = box;
        Part upper = new Part(boxMinima);
        for (int bin = BIN_COUNT - 1; bin > 0; bin--) {
            double gain = binCounts[bin] > 0 ? lowerGains[bin - 1] + upper.addBin(bin) : 0;
            if (gain > best.gain) {
                best = new Box(box.start, box.end, gain, splitPosition, upper.minima[splitPosition]);
            }
        }
        return best;
    }

    /** The items of consecutive bins. */
    private final class Part {
        final float[] minima = new float[width];
        private final double[] totalSlopes = new double[width];
        private final float[] boxMinima;

        Part(float[] boxMinima) {
            this.boxMinima = boxMinima;
            Arrays.fill(minima, Float.POSITIVE_INFINITY);
        }

        /** Returns the price that the part then gains as a class of its own. */
        double addBin(int bin) {
            double gain = 0;
            for (int position = 0; position < width; position++) {
                minima[position] = Math.min(minima[position], binMinima[bin * width + position]);
                totalSlopes[position] += binSlopes[bin * width + position];
                gain += totalSlopes[position] * (minima[position] - boxMinima[position]);
            }
            return gain;
        }
    }
}
