package io.cellgate.replication.copy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** What the copies of a node's replicas share: their turns, the disk's free space and a limit. */
public final class NodeCopies {
  /** Enough to fill a disk or a link. Each needs space for a second state of its shard. */
  static final int MAX_RUNNING_COUNT = 4;

  /** Each sender holds a checkpoint and up to 2 MiB. */
  private static final int MAX_SENDER_COUNT = 24;

  /** An interrupted copy precedes new ones, since compactions on its source outdate its files. */
  private static final Comparator<Request> PRIORITY_ORDER =
      Comparator.comparingInt(Request::getSlack)
          .thenComparing(request -> !request.hasReceivedFiles());

  /** A replica that needs a copy of its shard's state. */
  interface Request {
    /** See {@link CopyMessage.Offer#slack}. */
    int getSlack();

    boolean hasReceivedFiles();

    /** The copy may run until it calls {@link #removeRequest}. */
    void onGranted();

    /** The turn has ended, and the copy must stop. */
    void onPreempted();
  }

  final List<FileDownload> downloads = new ArrayList<>();
  final List<FileSender> senders = new ArrayList<>();
  private final List<Request> waiting = new ArrayList<>();
  private final List<Request> running = new ArrayList<>();
  private long imageCount;
  private long imageBytes;

  /** Queues {@code request} unless it is known, and applies its present slack. */
  void updateRequest(Request request) {
    if (!running.contains(request) && !waiting.contains(request)) {
      waiting.add(request);
    }
    grantTurns();
  }

  boolean isRunning(Request request) {
    return running.contains(request);
  }

  void removeRequest(Request request) {
    waiting.remove(request);
    running.remove(request);
    grantTurns();
  }

  /** The least slack goes first. Only a shard that cannot commit interrupts another's copy. */
  private void grantTurns() {
    if (waiting.size() + running.size() > MAX_RUNNING_COUNT
        && waiting.stream().anyMatch(request -> request.getSlack() < 0)) {
      List<Request> preempted =
          running.stream().filter(request -> request.getSlack() >= 0).toList();
      running.removeAll(preempted);
      preempted.forEach(Request::onPreempted);
    }
    while (!waiting.isEmpty() && running.size() < MAX_RUNNING_COUNT) {
      Request next = Collections.min(waiting, PRIORITY_ORDER);
      waiting.remove(next);
      running.add(next);
      next.onGranted();
    }
  }

  boolean canAddSender() {
    return senders.size() < MAX_SENDER_COUNT;
  }

  int getDownloadCount() {
    return downloads.size();
  }

  /** Returns the bytes that the started downloads have yet to write. */
  long getReservedBytes() {
    return downloads.stream()
        .filter(FileDownload::isStarted)
        .mapToLong(FileDownload::getRemainingBytes)
        .sum();
  }

  void recordImageSize(long byteCount) {
    imageCount++;
    imageBytes += byteCount;
  }

  /** Returns the time for all copies if the queued ones are of the mean size so far, or -1. */
  long estimateRemainingSeconds() {
    long bytesPerSecond = downloads.stream().mapToLong(FileDownload::getBytesPerSecond).sum();
    return bytesPerSecond == 0 || imageCount == 0
        ? -1
        : Math.ceilDiv(
            getReservedBytes() + imageBytes / imageCount * waiting.size(), bytesPerSecond);
  }
}
