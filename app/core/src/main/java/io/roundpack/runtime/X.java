package io.roundpack.runtime;

/** Selects the start-up experiments: each letter of ROUNDPACK_EXPERIMENT reverses one. */
public final class X {
    private X() {}

    public static boolean has(String letter) {
        return System.getenv().getOrDefault("ROUNDPACK_EXPERIMENT", "").contains(letter);
    }
}
