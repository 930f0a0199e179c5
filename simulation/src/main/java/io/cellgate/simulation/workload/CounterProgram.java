package io.cellgate.simulation.workload;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.LockMode;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.program.ProgramDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sums or increments counters, for scenarios that assert each result themselves. Its keys are above
 * those of {@link ListProgram}, so the history's invariants do not see them.
 */
public final class CounterProgram implements ShardProgram {
  public static final int LARGE_VALUE_BYTES = 1 << 20;

  private static final byte[] ENCODED_PROGRAM = {2};
  private static final byte KEY_PREFIX = 100;
  private static final KeyRange ALL_COUNTERS = KeyRange.ofPrefix(new byte[] {KEY_PREFIX});

  /** What a request does. Each outputs the sum of the counters that it read. */
  public enum Action {
    SUM,
    SUM_FOR_SHARE,
    SUM_FOR_UPDATE,
    GET_FOR_SHARE,
    INCREMENT,
    SUM_SEMI_CONSISTENT,
    SUM_SKIP_LOCKED,

    /** Counts the counters in a locking scan whose condition matches none of them. */
    SCAN_WITHOUT_MATCH,

    /** Like {@link #SCAN_WITHOUT_MATCH}, with a point read of each counter below the argument. */
    GET_WITHOUT_MATCH,

    /** Stores {@link #LARGE_VALUE_BYTES} under a key that no sum reads. */
    PUT_LARGE,

    /** Like {@link #GET_FOR_SHARE}, with {@link #LARGE_VALUE_BYTES} of padding in its output. */
    GET_LARGE_FOR_SHARE,

    /**
     * A locking scan that matches no counter, and has a next page if their sum reaches the
     * argument.
     */
    SCAN_FIRST_PAGE,

    /** Like {@link #PUT_LARGE}, with a fifth of its size. */
    PUT_MEDIUM,

    /** Like {@link #SUM}, with error 1690 in place of its output. */
    SUM_AND_FAIL,
    /** Reads one counter without a lock. */
    GET;

    /** The sums ignore {@code counter}. */
    public ShardRequest createRequest(int shard, int counter) {
      byte[] arguments = new ByteWriter().writeEnum(this).writeInt(counter).toByteArray();
      return new ShardRequest(shard, ENCODED_PROGRAM, arguments, null);
    }
  }

  /** Decodes every program of the simulation. */
  public static ShardProgram decodeProgram(byte[] program) {
    if (Arrays.equals(program, ListProgram.ENCODED_PROGRAM)) {
      return new ListProgram();
    }
    if (Arrays.equals(program, IngestionProgram.ENCODED_PROGRAM)) {
      return new IngestionProgram();
    }
    return Arrays.equals(program, ENCODED_PROGRAM)
        ? new CounterProgram()
        : new ProgramDecoder().decode(program);
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    Action action = reader.readEnum(Action.values());
    int counter = reader.readInt();
    byte[] key = createKey(counter);
    int result =
        switch (action) {
          case SUM -> sumCounters(view, null);
          case GET -> {
            byte[] value = view.get(key);
            yield value == null ? 0 : new ByteReader(value).readInt();
          }
          case SUM_AND_FAIL ->
              throw SqlError.RESULT_OUT_OF_RANGE.toException(
                  "The sum is " + sumCounters(view, null));
          case SUM_FOR_SHARE -> sumCounters(view, Locking.SHARED);
          case SUM_FOR_UPDATE -> sumCounters(view, Locking.EXCLUSIVE);
          case SUM_SEMI_CONSISTENT ->
              sumCounters(
                  view, new Locking(LockMode.EXCLUSIVE, Locking.WaitPolicy.WAIT_IF_MATCHING));
          case SUM_SKIP_LOCKED ->
              sumCounters(view, new Locking(LockMode.EXCLUSIVE, Locking.WaitPolicy.SKIP_LOCKED));
          case SCAN_WITHOUT_MATCH -> scanCounters(view).size();
          case SCAN_FIRST_PAGE -> scanCounters(view).stream().mapToInt(Integer::intValue).sum();
          case GET_WITHOUT_MATCH -> countCountersBelow(view, counter);
          case GET_FOR_SHARE, GET_LARGE_FOR_SHARE ->
              lockCounter(
                  view, key, view.getLockingReader().get(key, Locking.SHARED), Locking.SHARED);
          case PUT_LARGE, PUT_MEDIUM -> {
            view.put(
                new ByteWriter().writeByte(KEY_PREFIX + 1).writeRaw(key).toByteArray(),
                new byte[LARGE_VALUE_BYTES / (action == Action.PUT_LARGE ? 1 : 5)]);
            yield 0;
          }
          case INCREMENT -> {
            int value = lockCounter(view, key, view.getForUpdate(key), null);
            view.put(key, new ByteWriter().writeInt(value + 1).toByteArray());
            yield value;
          }
        };
    output.writeInt(result);
    if (action == Action.GET_LARGE_FOR_SHARE) {
      output.writeRaw(new byte[LARGE_VALUE_BYTES]);
    }
    return action == Action.SCAN_FIRST_PAGE && result >= counter ? key : null;
  }

  private static byte[] createKey(int counter) {
    return new ByteWriter().writeByte(KEY_PREFIX).writeInt(counter).toByteArray();
  }

  private static List<Integer> scanCounters(ShardView view) {
    List<Integer> values = new ArrayList<>();
    try (Cursor cursor = view.getLockingReader().scan(ALL_COUNTERS, false, Locking.EXCLUSIVE)) {
      while (cursor.advance()) {
        values.add(new ByteReader(cursor.getValue()).readInt());
      }
    }
    return values;
  }

  private static int countCountersBelow(ShardView view, int endCounter) {
    int count = 0;
    for (int counter = 0; counter < endCounter; counter++) {
      if (view.getLockingReader().get(createKey(counter), Locking.EXCLUSIVE) != null) {
        count++;
      }
    }
    return count;
  }

  private static int sumCounters(ShardView view, @Nullable Locking locking) {
    int sum = 0;
    try (Cursor cursor =
        locking == null
            ? view.scan(ALL_COUNTERS, false)
            : view.getLockingReader().scan(ALL_COUNTERS, false, locking)) {
      while (cursor.advance()) {
        sum += lockCounter(view, cursor.getKey(), cursor.getValue(), locking);
      }
    }
    return sum;
  }

  private static int lockCounter(
      ShardView view, byte[] key, byte @Nullable [] value, @Nullable Locking locking) {
    return value != null && (locking == null || view.getLockingReader().lockRow(key, locking))
        ? new ByteReader(value).readInt()
        : 0;
  }
}
