package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.records.packing.ProblemRecord;
import org.junit.jupiter.api.Test;

class SharedProblemTest {
    @Test
    void onlyTheCallersOfOneDefinitionShareItsRecordAndInstance() {
        ByteString definition = createDefinition(3);
        ProblemRecord record = PackingRecords.parseSharedProblem(definition);
        Instance instance = PackingRecords.toSharedInstance(record);
        Instance other = PackingRecords.toSharedInstance(PackingRecords.parseSharedProblem(createDefinition(4)));

        assertThat(PackingRecords.parseSharedProblem(definition)).isSameAs(record);
        assertThat(PackingRecords.toSharedInstance(record)).isSameAs(instance);
        assertThat(instance.getDemand(0, 0)).isEqualTo(3);
        assertThat(other.getDemand(0, 0)).isEqualTo(4);
    }

    private static ByteString createDefinition(long demand) {
        return PackingRecords.toRecord(new Instance(new long[] {10}, new long[][] {{demand}}))
                .toByteString();
    }
}
