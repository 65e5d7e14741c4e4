package io.roundpack.search;

import com.google.protobuf.ByteString;
import java.util.List;

/** Receives the certificate of each main-tree node that a task closes. Certificates are kept only during a replay. */
@FunctionalInterface
public interface CertificateSink {
    CertificateSink DISCARD = (nodePath, bound, certificate) -> {};

    void accept(List<Step> nodePath, int bound, ByteString certificate);
}
