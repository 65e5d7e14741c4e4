package io.roundpack.migration.columns;

/** Minimizes a smooth convex function from the origin, by the limited-memory BFGS method with backtracking. */
final class Lbfgs {
    private static final int MEMORY = 6;
    private static final double SUFFICIENT_DECREASE = 1e-4;
    private static final double BACKTRACKING_FACTOR = 0.3;
    private static final double MIN_STEP_LENGTH = 1e-5;

    interface Objective {
        /** Returns the value at {@code point} and writes its {@code gradient}. */
        double computeValue(double[] point, double[] gradient);
    }

    private Lbfgs() {}

    /**
     * Takes at most {@code maxStepCount} steps. The last call of {@code objective} is at the result.
     *
     * @param initialScale the inverse curvature that the first step assumes
     * @param tolerance the squared norm of the gradient at which to stop
     * @return the work units, without those of {@code objective}
     */
    static long minimize(Objective objective, int size, double initialScale, double tolerance, int maxStepCount) {
        double[][] steps = new double[MEMORY][size];
        double[][] changes = new double[MEMORY][size];
        double[] curvatures = new double[MEMORY];
        double[] factors = new double[MEMORY];
        double[] point = new double[size];
        double[] gradient = new double[size];
        double[] nextPoint = new double[size];
        double[] nextGradient = new double[size];
        double[] direction = new double[size];
        double value = objective.computeValue(point, gradient);
        double scale = initialScale;
        int pairCount = 0;
        int stepCount = 0;
        for (; stepCount < maxStepCount && computeDotProduct(gradient, gradient) > tolerance; stepCount++) {
            System.arraycopy(gradient, 0, direction, 0, size);
            int firstPair = Math.max(0, pairCount - MEMORY + 1);
            for (int pair = pairCount - 1; pair >= firstPair; pair--) {
                int slot = pair % MEMORY;
                factors[slot] = computeDotProduct(steps[slot], direction) / curvatures[slot];
                addMultiple(direction, changes[slot], -factors[slot]);
            }
            multiplyVector(direction, scale);
            for (int pair = firstPair; pair < pairCount; pair++) {
                int slot = pair % MEMORY;
                double factor = computeDotProduct(changes[slot], direction) / curvatures[slot];
                addMultiple(direction, steps[slot], factors[slot] - factor);
            }
            double slope = computeDotProduct(gradient, direction);
            double previousValue = value;
            for (double length = 1; ; length *= BACKTRACKING_FACTOR) {
                writeDifference(nextPoint, point, direction, length);
                value = objective.computeValue(nextPoint, nextGradient);
                if (value <= previousValue - SUFFICIENT_DECREASE * length * slope || length < MIN_STEP_LENGTH) {
                    break;
                }
            }
            int slot = pairCount % MEMORY;
            writeDifference(steps[slot], nextPoint, point, 1);
            writeDifference(changes[slot], nextGradient, gradient, 1);
            curvatures[slot] = computeDotProduct(steps[slot], changes[slot]);
            if (curvatures[slot] > 1e-14) {
                scale = curvatures[slot] / computeDotProduct(changes[slot], changes[slot]);
                pairCount++;
            }
            System.arraycopy(nextPoint, 0, point, 0, size);
            System.arraycopy(nextGradient, 0, gradient, 0, size);
        }
        return (stepCount + 2L) * (8L * size + 200);
    }

    /** Four sums in a fixed order hide the latency of addition, and give the same result on every processor. */
    private static double computeDotProduct(double[] first, double[] second) {
        double sum0 = 0;
        double sum1 = 0;
        double sum2 = 0;
        double sum3 = 0;
        int index = 0;
        for (; index + 4 <= first.length; index += 4) {
            sum0 += first[index] * second[index];
            sum1 += first[index + 1] * second[index + 1];
            sum2 += first[index + 2] * second[index + 2];
            sum3 += first[index + 3] * second[index + 3];
        }
        for (; index < first.length; index++) {
            sum0 += first[index] * second[index];
        }
        return sum0 + sum1 + sum2 + sum3;
    }

    private static void addMultiple(double[] target, double[] source, double factor) {
        for (int index = 0; index < target.length; index++) {
            target[index] += factor * source[index];
        }
    }

    private static void multiplyVector(double[] target, double factor) {
        for (int index = 0; index < target.length; index++) {
            target[index] *= factor;
        }
    }

    private static void writeDifference(double[] target, double[] first, double[] second, double secondFactor) {
        for (int index = 0; index < target.length; index++) {
            target[index] = first[index] - secondFactor * second[index];
        }
    }
}
