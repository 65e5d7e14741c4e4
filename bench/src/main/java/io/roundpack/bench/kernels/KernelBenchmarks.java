package io.roundpack.bench.kernels;

import java.io.IOException;
import org.openjdk.jmh.Main;

/** The entry point of {@code bench/java kernels.KernelBenchmarks [JMH OPTIONS] [REGEX]}. */
public final class KernelBenchmarks {
    private KernelBenchmarks() {}

    public static void main(String[] arguments) throws IOException {
        Main.main(arguments);
    }
}
