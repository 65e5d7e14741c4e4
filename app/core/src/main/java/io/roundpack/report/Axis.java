package io.roundpack.report;

import io.roundpack.model.Resource;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/** A linear axis of a chart whose limits are multiples of {@code step}. Positions are in the coordinates of an SVG plot area. */
record Axis(long min, long max, long step, int minPosition, int maxPosition) {
    private static final int WIDTH = 820;
    private static final int HEIGHT = 220;
    private static final int MAX_INTERVAL_COUNT = 6;

    record Tick(long position, String label) {}

    static Axis fitHorizontalRange(long min, long max) {
        return fitRange(min, max, 0, WIDTH);
    }

    static Axis fitVerticalRange(long min, long max) {
        return fitRange(min, max, HEIGHT, 0);
    }

    private static Axis fitRange(long min, long max, int minPosition, int maxPosition) {
        long step = 1;
        for (int index = 0; step * MAX_INTERVAL_COUNT < max - min; index++) {
            // 1, 2, 5, 10, 20, 50 and so on.
            step = index % 3 == 1 ? step / 2 * 5 : step * 2;
        }
        return new Axis(min / step * step, (max / step + 1) * step, step, minPosition, maxPosition);
    }

    long toPosition(double value) {
        return minPosition + (long) ((maxPosition - minPosition) * (value - (double) min) / (double) (max - min));
    }

    List<Tick> createTicks(LongFunction<BigDecimal> toQuantity) {
        List<Tick> ticks = new ArrayList<>();
        for (long value = min; value <= max; value += step) {
            ticks.add(new Tick(toPosition((double) value), Resource.formatNumber(toQuantity.apply(value))));
        }
        return ticks;
    }
}
