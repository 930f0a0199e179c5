package io.cellgate.simulation.workload;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.storage.Write;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Loads one range of keys as a restore does: each request guards a step number that only rises, so
 * that a late duplicate cannot follow a later request. No other program uses its keys.
 */
public final class IngestionProgram implements ShardProgram {
  public static final KeyRange KEYS = KeyRange.ofPrefix(new byte[] {110});

  static final byte[] ENCODED_PROGRAM = {3};

  private static final byte[] STEP_KEY = {111};

  /** What a request does. */
  public enum Action {
    START_STEP,
    /** Takes a list of writes. */
    WRITE,
    DISCARD,
    /** Takes a table file. */
    INGEST,
    AWAIT_INGESTION,
    /** Outputs all entries, at a cut. */
    SCAN;

    public ShardRequest createRequest(int shard, int step, byte[] content) {
      byte[] arguments =
          new ByteWriter().writeEnum(this).writeInt(step).writeBytes(content).toByteArray();
      return new ShardRequest(shard, ENCODED_PROGRAM, arguments, null);
    }
  }

  public static byte[] createKey(int number) {
    return new ByteWriter().writeRaw(KEYS.start()).writeInt(number).toByteArray();
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    Action action = reader.readEnum(Action.values());
    byte[] step = reader.readRaw(Integer.BYTES);
    byte[] content = reader.readBytes();
    if (action != Action.START_STEP && action != Action.SCAN) {
      view.requireValue(STEP_KEY, step);
    }
    switch (action) {
      case START_STEP -> {
        if (Arrays.compareUnsigned(view.getForUpdate(STEP_KEY), step) <= 0) {
          view.put(STEP_KEY, step);
        }
      }
      case WRITE ->
          new ByteReader(content)
              .readList(Write::readFrom)
              .forEach(write -> applyWrite(view, write));
      case DISCARD -> view.discardRange(KEYS);
      case INGEST -> view.ingestFile(KEYS, content);
      case AWAIT_INGESTION -> view.awaitIngestion(KEYS);
      case SCAN -> {
        try (Cursor cursor = view.scan(KEYS, false)) {
          while (cursor.advance()) {
            new Write(cursor.getKey(), cursor.getValue()).writeTo(output);
          }
        }
      }
    }
    return null;
  }

  private static void applyWrite(ShardView view, Write write) {
    if (write.value() == null) {
      view.delete(write.key());
    } else {
      view.put(write.key(), write.value());
    }
  }
}
