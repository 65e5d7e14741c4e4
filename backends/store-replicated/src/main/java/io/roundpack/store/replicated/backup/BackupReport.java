package io.roundpack.store.replicated.backup;

import java.util.List;

/**
 * What a backup holds.
 *
 * @param masterCount the number of masters of its cluster
 * @param gaps one sentence for each part of the committed state that it lacks
 */
public record BackupReport(int runCount, long roundCount, int masterCount, List<String> gaps) {}
