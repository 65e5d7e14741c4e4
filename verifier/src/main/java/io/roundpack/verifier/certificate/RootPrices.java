package io.roundpack.verifier.certificate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.roundpack.model.Instance;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.BoundCertificate;

/** The format of root-prices.json, which docs/verification.md specifies. */
public final class RootPrices {
    public static final String FILE_NAME = "root-prices.json";

    private static final int FORMAT_VERSION = 1;

    private RootPrices() {}

    /** Formats a manifest's root certificate. Prices are listed by item, so a reader need not derive the types. */
    public static byte[] formatCertificate(Instance instance, NodeCertificate rootCertificate) {
        BoundCertificate certificate =
                PackingRules.parsePayload(rootCertificate.getCertificate(), BoundCertificate.parser(), "certificate");
        ObjectNode document = JsonNodeFactory.instance
                .objectNode()
                .put("format_version", FORMAT_VERSION)
                .put("bound", certificate.getBound());
        if (certificate.hasVolume()) {
            document.put("argument", "volume")
                    .put("dimension", certificate.getVolume().getDimension());
        } else {
            ArrayNode itemPrices = document.put("argument", "prices").putArray("item_prices");
            for (int type : TypeTable.groupItems(instance)) {
                itemPrices.add(certificate.getPrices().getPrices(type));
            }
        }
        return (document + "\n").getBytes(UTF_8);
    }
}
