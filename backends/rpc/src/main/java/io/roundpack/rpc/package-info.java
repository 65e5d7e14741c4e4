/** gRPC servers and channels with authentication, a protocol version check and message size limits. */
@NullMarked
package io.roundpack.rpc;

import org.jspecify.annotations.NullMarked;
