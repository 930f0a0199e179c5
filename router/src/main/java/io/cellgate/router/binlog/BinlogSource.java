package io.cellgate.router.binlog;

import io.cellgate.mysql.BinlogRequest;
import java.util.List;

/**
 * The cluster's binlog, as one router computes it. Thread-safe. All methods but {@link
 * #listConsumers} block, and throw {@link io.cellgate.core.error.DatabaseException}.
 */
public interface BinlogSource {
  /** For {@link #findCoordinates}: a position that covers every acknowledged write. */
  long PRESENT = 0;

  /** The end of the events through one position. */
  record Coordinates(String fileName, long offset, String executedGtids) {}

  record FileSize(String fileName, long byteCount) {}

  /** Returns at the end of the binlog, and only unless {@code request} is blocking. */
  void sendEvents(BinlogRequest request, BinlogConsumer consumer) throws InterruptedException;

  Coordinates findCoordinates(long position) throws InterruptedException;

  String findPurgedGtids() throws InterruptedException;

  List<FileSize> listFiles() throws InterruptedException;

  List<ConsumerStatus> listConsumers();
}
