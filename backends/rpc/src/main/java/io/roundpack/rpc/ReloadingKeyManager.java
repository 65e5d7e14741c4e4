package io.roundpack.rpc;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/** Presents the current identity. Its alias is its serial number, so that a handshake never mixes two identities. */
final class ReloadingKeyManager extends X509ExtendedKeyManager {
    private final TlsSource source;
    private final Map<String, KeyedCertificate> identitiesByAlias = new ConcurrentHashMap<>();

    ReloadingKeyManager(TlsSource source) {
        this.source = source;
    }

    private String selectAlias() {
        TlsSnapshot snapshot = source.getSnapshot();
        identitiesByAlias.putIfAbsent(snapshot.holder().serial(), snapshot.identity());
        return snapshot.holder().serial();
    }

    @Override
    public String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
        return selectAlias();
    }

    @Override
    public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        return selectAlias();
    }

    @Override
    public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return selectAlias();
    }

    @Override
    public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return selectAlias();
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
        return new String[] {selectAlias()};
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
        return new String[] {selectAlias()};
    }

    @Override
    public X509Certificate @Nullable [] getCertificateChain(String alias) {
        KeyedCertificate identity = identitiesByAlias.get(alias);
        return identity == null ? null : new X509Certificate[] {identity.certificate()};
    }

    @Override
    public @Nullable PrivateKey getPrivateKey(String alias) {
        KeyedCertificate identity = identitiesByAlias.get(alias);
        return identity == null ? null : identity.privateKey();
    }
}
