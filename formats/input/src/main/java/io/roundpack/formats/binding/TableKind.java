package io.roundpack.formats.binding;

/** The two tables that options can declare. */
public enum TableKind {
    VMS("the VM table", "--"),
    HOSTS("the hosts table", "--hosts-");

    public final String description;

    /** The start of the options that apply to it, as in --hosts-column. */
    final String optionPrefix;

    TableKind(String description, String optionPrefix) {
        this.description = description;
        this.optionPrefix = optionPrefix;
    }
}
