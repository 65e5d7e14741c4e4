package io.roundpack.migration.columns;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.migration.proto.ColumnList;
import io.roundpack.migration.proto.RelaxationRecord;
import io.roundpack.model.PackingRecords;
import java.util.List;

/** Carries a relaxation from the tasks of one round to those of the next. */
public final class RelaxationRecords {
    private static final double MIN_WEIGHT = 0.003;

    private RelaxationRecords() {}

    /** Keeps the columns that have a weight or are permanent, and the best of each host. */
    public static RelaxationRecord toRecord(Relaxation relaxation) {
        RelaxationRecord.Builder record = RelaxationRecord.newBuilder()
                .setHostCount(relaxation.objective)
                .setHostPrice((float) relaxation.hostPrice)
                .setEstimate((float) relaxation.estimateBound());
        if (relaxation.maxHostPrice < Relaxation.MAX_PRICE) {
            record.setMaxHostPrice((float) relaxation.maxHostPrice)
                    .setUnlimitedEstimate((float) relaxation.unlimitedEstimate);
        }
        for (double price : relaxation.prices) {
            record.addPrices((float) price);
        }
        ColumnList.Builder columns = ColumnList.newBuilder();
        for (int host : relaxation.hosts) {
            double bestValue = relaxation.findBestValue(host);
            for (Column column : relaxation.getColumns(host)) {
                if (column.weight > MIN_WEIGHT || column.value == bestValue || column.isPermanent) {
                    columns.addHosts(host).addSizes(column.items.length);
                    for (int item : column.items) {
                        columns.addItems(item);
                    }
                }
            }
        }
        return record.setColumns(columns.build().toByteString()).build();
    }

    /** Returns the relaxation on {@code hostCount} hosts that starts from {@code record}, which may be empty. */
    public static Relaxation toRelaxation(HostModel model, RelaxationRecord record, int hostCount) {
        return loadRecord(new Relaxation(model, Restrictions.createRoot(model.migrationInstance), hostCount), record);
    }

    /** As {@link #toRelaxation(HostModel, RelaxationRecord, int)}, on exactly {@code hosts}, which cost at most {@code objective}. It proves no bound. */
    public static Relaxation toRelaxation(HostModel model, RelaxationRecord record, int objective, int[] hosts) {
        Relaxation relaxation = new Relaxation(
                model, Restrictions.createRoot(model.migrationInstance).limitHosts(hosts), hosts.length);
        relaxation.objective = objective;
        return loadRecord(relaxation, record);
    }

    private static Relaxation loadRecord(Relaxation relaxation, RelaxationRecord record) {
        relaxation.hostPrice = record.getHostPrice();
        if (record.hasMaxHostPrice() && record.getHostCount() == relaxation.objective) {
            relaxation.maxHostPrice = record.getMaxHostPrice();
            relaxation.unlimitedEstimate = record.getUnlimitedEstimate();
        }
        for (int item = 0; item < record.getPricesCount(); item++) {
            relaxation.prices[item] = record.getPrices(item);
        }
        ColumnList columns = PackingRecords.parseMessage(ColumnList.parser(), record.getColumns());
        int offset = 0;
        for (int column = 0; column < columns.getHostsCount(); column++) {
            int[] items = new int[columns.getSizes(column)];
            for (int index = 0; index < items.length; index++) {
                items[index] = columns.getItems(offset++);
            }
            relaxation.addColumn(columns.getHosts(column), items);
        }
        return relaxation;
    }

    /** Returns the first of {@code records}, with the columns of all. */
    public static RelaxationRecord mergeRecords(List<RelaxationRecord> records) {
        return records.get(0).toBuilder()
                .setColumns(ByteString.copyFrom(Lists.transform(records, RelaxationRecord::getColumns)))
                .build();
    }
}
