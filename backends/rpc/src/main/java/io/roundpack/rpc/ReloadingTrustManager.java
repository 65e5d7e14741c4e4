package io.roundpack.rpc;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts the current authorities. A revoked server fails the handshake. A revoked client passes it, so that {@link
 * CallAuthenticator} can tell it the reason.
 */
final class ReloadingTrustManager extends X509ExtendedTrustManager {
    private final TlsSource source;

    ReloadingTrustManager(TlsSource source) {
        this.source = source;
    }

    private X509ExtendedTrustManager getManager() {
        return source.getSnapshot().trustManager();
    }

    private X509ExtendedTrustManager getManagerUnlessRevoked(X509Certificate[] chain) throws CertificateException {
        TlsSnapshot snapshot = source.getSnapshot();
        snapshot.checkNotRevoked(chain[0]);
        return snapshot.trustManager();
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        getManager().checkClientTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        getManager().checkClientTrusted(chain, authType, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        try {
            getManager().checkClientTrusted(chain, authType, engine);
        } catch (CertificateException e) {
            AuditLog.recordUntrustedHandshake(chain[0], HandshakeAddresses.findAddress(engine));
            throw e;
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        getManagerUnlessRevoked(chain).checkServerTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        getManagerUnlessRevoked(chain).checkServerTrusted(chain, authType, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        getManagerUnlessRevoked(chain).checkServerTrusted(chain, authType, engine);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return getManager().getAcceptedIssuers();
    }
}
