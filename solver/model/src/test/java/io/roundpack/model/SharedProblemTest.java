package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.roundpack.records.packing.ItemRecord;
import io.roundpack.records.packing.ProblemRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SharedProblemTest {
    @Test
    void onlyTheCallersOfOneDefinitionShareItsRecordAndInstance() {
        ByteString definition = createDefinition(3);
        DecodedProblem problem = DecodedProblem.parseSharedProblem(definition);
        DecodedProblem other = DecodedProblem.parseSharedProblem(createDefinition(4));

        assertThat(DecodedProblem.parseSharedProblem(definition)).isSameAs(problem);
        assertThat(problem.instance().getDemand(0, 0)).isEqualTo(3);
        assertThat(other.instance().getDemand(0, 0)).isEqualTo(4);
    }

    @Test
    void fieldsInAnyOrderDecodeAsTheWholeRecordDoes() throws IOException {
        Random random = new Random(1);
        for (int sample = 0; sample < 100; sample++) {
            List<ProblemRecord.Builder> fields = new ArrayList<>(List.of(
                    ProblemRecord.newBuilder().addCapacities(10),
                    ProblemRecord.newBuilder().setMinHostCount(2),
                    ProblemRecord.newBuilder().setMigration(ByteString.copyFromUtf8("phase"))));
            for (int item = random.nextInt(5); item >= 0; item--) {
                fields.add(ProblemRecord.newBuilder().addCurrentHosts(random.nextInt(3)));
                fields.add(ProblemRecord.newBuilder()
                        .addItems(ItemRecord.newBuilder()
                                .addDemands(random.nextInt(10))
                                .addConflictGroups(random.nextInt(3))));
            }
            Collections.shuffle(fields, random);
            ByteString definition = ByteString.copyFrom(
                    fields.stream().map(field -> field.build().toByteString()).toList());
            ProblemRecord expected = ProblemRecord.parseFrom(definition);

            DecodedProblem problem = DecodedProblem.parseSharedProblem(definition);

            assertThat(problem.record().toBuilder()
                            .addAllItems(
                                    PackingRecords.toRecord(problem.instance()).getItemsList())
                            .build())
                    .isEqualTo(expected);
        }
    }

    @Test
    void aTruncatedDefinitionIsMalformed() {
        ByteString definition = createDefinition(3);

        assertThatThrownBy(() -> DecodedProblem.parseSharedProblem(definition.substring(0, definition.size() - 1)))
                .hasMessageContaining("malformed");
    }

    private static ByteString createDefinition(long demand) {
        return PackingRecords.toRecord(new Instance(new long[] {10}, new long[][] {{demand}}))
                .toByteString();
    }
}
