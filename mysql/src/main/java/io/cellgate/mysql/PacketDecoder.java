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

  /**
   * Shorter payloads count against the buffer budget while incomplete; longer ones against the
   * memory budget.
   */
  static final int SMALL_PAYLOAD_BYTES = 16 * 1024;

  private static final byte[] EMPTY = {};

  private final ConnectionBudget memoryBudget;
  private final PacketSequence sequence;
  private byte[] payload = EMPTY;
  private int payloadLength;
  private int unreadByteCount;
  private boolean isInPacket;
  private boolean isLastPacket = true;
  private int reservedBytes;

  /** Set while a refused payload is skipped, because its sender reads no error before its end. */
  private @Nullable DatabaseException refusal;

  PacketDecoder(ConnectionBudget memoryBudget, PacketSequence sequence) {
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
      if (refusal == null && payloadLength + length > payload.length) {
        growPayload(payloadLength + length);
      }
      if (refusal == null) {
        input.readBytes(payload, payloadLength, length);
        payloadLength += length;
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
    payloadLength = 0;
    return result;
  }

  /** Returns whether a payload has begun and not ended. */
  boolean isInPayload() {
    return isInPacket || !isLastPacket;
  }

  /** Returns the memory of an incomplete payload that is too small for the memory budget. */
  int getUnreservedBytes() {
    return reservedBytes == 0 ? payload.length : 0;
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
        checkLength(maxPayloadBytes);
      } catch (DatabaseException e) {
        refusePayload(e);
      }
    }
  }

  private void checkLength(int maxPayloadBytes) {
    if (unreadByteCount > maxPayloadBytes - payloadLength) {
      throw ProtocolError.PACKET_TOO_LARGE.toException(
          "Got a packet bigger than 'max_allowed_packet' (" + maxPayloadBytes + " bytes)");
    }
    if (payloadLength + unreadByteCount > SMALL_PAYLOAD_BYTES) {
      memoryBudget.checkPayloadLimit(payloadLength + unreadByteCount - reservedBytes);
    }
  }

  /** Grows with the bytes that arrive, since a header costs its sender nothing. */
  private void growPayload(int minLength) {
    int length = Math.clamp(2L * payload.length, minLength, payloadLength + unreadByteCount);
    if (length > SMALL_PAYLOAD_BYTES) {
      try {
        memoryBudget.reserve(length - reservedBytes);
      } catch (DatabaseException e) {
        refusePayload(e);
        return;
      }
      reservedBytes = length;
    }
    payload = Arrays.copyOf(payload, length);
  }

  private void refusePayload(DatabaseException error) {
    refusal = error;
    payload = EMPTY;
    releaseMemory();
  }
}
