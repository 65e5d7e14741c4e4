package io.roundpack.migration.columns;
public final class Tune {
 public static int i(String n,int v){return Integer.getInteger(n,v);}
 public static double d(String n,double v){return Double.parseDouble(System.getProperty(n,""+v));}
}
