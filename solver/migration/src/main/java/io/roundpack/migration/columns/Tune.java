package io.roundpack.migration.columns;

public final class Tune {
    public static final ThreadLocal<java.util.Map<String, Double>> L = ThreadLocal.withInitial(java.util.HashMap::new);

    public static double get(String k, double d) {
        Double v = L.get().get(k);
        if (v != null) return v;
        String s = System.getProperty(k);
        return s == null ? d : Double.parseDouble(s);
    }
}
