package io.cellgate.replication.copy;

/** The accepting end of a channel, after its first message. */
interface CopyChannel {
  void onMessage(CopyMessage message);

  /** Closes the channel, or handles its closing by the peer. It may be called repeatedly. */
  void close();
}
