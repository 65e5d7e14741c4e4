package io.roundpack.model.input;

/** The two tables that options can declare. */
enum TableKind {
    VMS("the VM table", "--"),
    HOSTS("the hosts table", "--hosts-");

    final String description;

    /** The start of the options that apply to it, as in --hosts-column. */
    final String optionPrefix;

    TableKind(String description, String optionPrefix) {
        this.description = description;
        this.optionPrefix = optionPrefix;
    }
}
