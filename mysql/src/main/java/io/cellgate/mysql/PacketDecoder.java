package io.cellgate.mysql;

import io.cellgate.core.error.DatabaseException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Joins the packets of one connection into payloads. A packet is a 3-byte length, a sequence id and
 * that many bytes. A packet of the maximum length is continued by the next one.
 */
final class PacketDecoder {
  static final int HEADER_LENGTH = 4;
  static final int MAX_PACKET_LENGTH = 0xFFFFFF;

  /** Shorter payloads are limited by the connection count; longer ones by the memory budget. */
  static final int SMALL_PAYLOAD_BYTES = 16 * 1024;

  private static final byte[] EMPTY = {};

  private final MemoryBudget memoryBudget;
  private final PacketSequence sequence;
  private byte[] payload = EMPTY;
  private int unreadByteCount;
  private boolean isInPacket;
  private boolean isLastPacket;
  private int reservedBytes;

  /** Set while a refused payload is skipped, because its sender reads no error before its end. */
  private @Nullable DatabaseException refusal;

  PacketDecoder(MemoryBudget memoryBudget, PacketSequence sequence) {
    this.memoryBudget = memoryBudget;
    this.sequence = sequence;
  }

  /** Consumes {@code input} up to the end of one payload, or returns null if it ends before. */
  byte @Nullable [] readPayload(ByteBuf input, int maxPayloadBytes) {
    do {
      if (!isInPacket) {
        if (input.readableBytes() < HEADER_LENGTH) {
          return null;
        }
        beginPacket(input.readIntLE(), maxPayloadBytes);
      }
      int length = Math.min(unreadByteCount, input.readableBytes());
      if (refusal == null) {
        input.readBytes(payload, payload.length - unreadByteCount, length);
      } else {
        input.skipBytes(length);
      }
      unreadByteCount -= length;
      if (unreadByteCount > 0) {
        return null;
      }
      isInPacket = false;
    } while (!isLastPacket);
    if (refusal != null) {
      throw refusal;
    }
    byte[] result = payload;
    payload = EMPTY;
    return result;
  }

  /** Returns the memory of the payloads read so far to the budget. */
  void releaseMemory() {
    if (reservedBytes > 0) {
      memoryBudget.release(reservedBytes);
      reservedBytes = 0;
    }
  }

  private void beginPacket(int header, int maxPayloadBytes) {
    int sequenceId = header >>> 24;
    int expectedId = sequence.takeId();
    if (sequenceId != expectedId) {
      throw ProtocolError.PACKETS_OUT_OF_ORDER.toException(
          "Packet has sequence id " + sequenceId + ", expected " + expectedId);
    }
    unreadByteCount = header & MAX_PACKET_LENGTH;
    isInPacket = true;
    isLastPacket = unreadByteCount < MAX_PACKET_LENGTH;
    if (refusal == null) {
      try {
        growPayload(maxPayloadBytes);
      } catch (DatabaseException e) {
        refusal = e;
        payload = EMPTY;
        releaseMemory();
      }
    }
  }

  private void growPayload(int maxPayloadBytes) {
    if (unreadByteCount > maxPayloadBytes - payload.length) {
      throw ProtocolError.PACKET_TOO_LARGE.toException(
          "Got a packet bigger than 'max_allowed_packet' (" + maxPayloadBytes + " bytes)");
    }
    if (unreadByteCount > SMALL_PAYLOAD_BYTES) {
      memoryBudget.reserve(unreadByteCount);
      reservedBytes += unreadByteCount;
    }
    payload = Arrays.copyOf(payload, payload.length + unreadByteCount);
  }
}
