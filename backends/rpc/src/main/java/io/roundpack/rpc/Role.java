package io.roundpack.rpc;

import com.google.common.base.Ascii;

/** What the holder of a certificate may do. docs/security.md lists the calls of each role. */
public enum Role {
    /** Reaches the runs of all teams, and changes the cluster. */
    ADMIN,
    MASTER,
    WORKER,
    /** Reaches the runs of its team. */
    CLIENT,
    /** Has every role. Only the directory of the certificate authority and ephemeral credentials have it. */
    AUTHORITY;

    public boolean includes(Role role) {
        return this == role || this == AUTHORITY || (this == ADMIN && role == CLIENT);
    }

    public String formatName() {
        return Ascii.toLowerCase(name());
    }
}
