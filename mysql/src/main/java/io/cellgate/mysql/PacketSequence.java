package io.cellgate.mysql;

/** Numbers the packets of one command and its response, in both directions, modulo 256. */
final class PacketSequence {
  private int nextId;

  int takeId() {
    return nextId++ & 0xFF;
  }

  /** Takes {@code count} ids and returns true, if the first of them is {@code firstId}. */
  boolean tryTakeIds(int firstId, int count) {
    boolean isNext = (nextId & 0xFF) == firstId;
    nextId += isNext ? count : 0;
    return isNext;
  }

  void reset() {
    nextId = 0;
  }
}
