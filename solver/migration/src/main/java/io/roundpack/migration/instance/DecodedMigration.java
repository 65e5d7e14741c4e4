package io.roundpack.migration.instance;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.VmRecord;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a migration phase whose VMs are only in {@code vms}, since a {@link VmRecord} takes six times the memory.
 *
 * @param record all other fields
 */
public record DecodedMigration(MigrationRecord record, List<RunningVm> vms) {
    public DecodedMigration {
        checkArgument(record.getVmsCount() == 0, "record must have no vms, but has %s.", record.getVmsCount());
    }

    /** Decodes a serialized {@link MigrationRecord}. */
    public static DecodedMigration parseMigration(ByteString content) {
        return parseMigration(content, null);
    }

    /** @param instance that of the VMs' items, whose arrays they share where those are equal */
    static DecodedMigration parseMigration(ByteString content, @Nullable Instance instance) {
        MigrationRecord.Builder record = MigrationRecord.newBuilder();
        List<RunningVm> vms = new ArrayList<>();
        PackingRecords.parseElements(
                content,
                record,
                MigrationRecord.VMS_FIELD_NUMBER,
                VmRecord.parser(),
                vm -> vms.add(new RunningVm(vms.size(), vm, instance)));
        return new DecodedMigration(record.build(), List.copyOf(vms));
    }
}
