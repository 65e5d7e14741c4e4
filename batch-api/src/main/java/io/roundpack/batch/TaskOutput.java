package io.roundpack.batch;

import com.google.protobuf.ByteString;

/**
 * The output of a complete attempt.
 *
 * @param result returned to the submitter as it is
 * @param summary reduced with the summaries of the other tasks; may be empty
 */
public record TaskOutput(ByteString result, ByteString summary) {}
