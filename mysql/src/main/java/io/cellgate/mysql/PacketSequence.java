package io.cellgate.mysql;

/** Numbers the packets of one command and its response, in both directions, modulo 256. */
final class PacketSequence {
  private int nextId;

  int takeId() {
    return nextId++ & 0xFF;
  }

  void reset() {
    nextId = 0;
  }
}
