package io.cellgate.router.cut;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.PageMeter;
import io.cellgate.transport.protocol.Reply;

/** Charges the pages of one batch to a {@link PageMeter} as they arrive. */
final class ReplyMeter {
  private final PageMeter meter;
  private long meteredBytes;

  ReplyMeter(PageMeter meter) {
    this.meter = meter;
  }

  /** Returns {@code reply}, or a failure if the meter refuses its page. */
  Reply meterReply(Reply reply) {
    if (reply instanceof Reply.Rows rows) {
      int byteCount = rows.page().output().length;
      DatabaseException error = meter.addBytes(byteCount);
      if (error != null) {
        return new Reply.Failed(error);
      }
      meteredBytes += byteCount;
    }
    return reply;
  }

  /** Subtracts the pages of an attempt that is repeated. */
  void discardPages() {
    meter.addBytes(-meteredBytes);
    meteredBytes = 0;
  }
}
