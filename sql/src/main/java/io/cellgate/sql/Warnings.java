package io.cellgate.sql;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.error.ErrorCode;
import io.cellgate.core.shard.ShardProgram;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the warnings and notes of one statement in the router, or of one page on a node. It is
 * scoped to the thread instead of being passed through every expression, so code that raises none
 * pays nothing.
 */
public final class Warnings {
  /** MySQL's default {@code max_error_count}. Later warnings are only counted. */
  public static final int MAX_RETAINED_COUNT = 1024;

  /** As in MySQL. A message can quote a value of any length, and outlasts its statement. */
  private static final int MAX_MESSAGE_LENGTH = 512;

  /** For a row of an UPDATE on several shards, none of which knows its rank among all rows. */
  public static final long UNKNOWN_ROW_NUMBER = 0;

  private static final ScopedValue<Warnings> CURRENT = ScopedValue.newInstance();

  private static final int WARNING_OVERHEAD_BYTES = 160;

  private final LongPredicate isMemoryGranted;
  private List<Warning> retained = List.of();

  /** An upper bound, since removals do not lower it. */
  private long retainedBytes;

  private boolean isTruncated;
  private long count;
  private long noteCount;
  private boolean isStrict;
  private long rowNumber = 1;

  /** The first warning that strict mode would have thrown, even if it is not retained. */
  private @Nullable DatabaseException strictError;

  public Warnings() {
    this(_ -> true);
  }

  /** {@code isMemoryGranted} gets the total bytes that retaining one more warning would take. */
  public Warnings(LongPredicate isMemoryGranted) {
    this.isMemoryGranted = isMemoryGranted;
  }

  /** Raises a warning, or throws it if the statement is a write and strict mode covers its code. */
  public static void raiseWarning(ErrorCode code, String message) {
    raise(Warning.Level.WARNING, code.toException(message));
  }

  /** Raises {@code condition} like {@link #raiseWarning(ErrorCode, String)}. */
  public static void raiseWarning(DatabaseException condition) {
    raise(Warning.Level.WARNING, condition);
  }

  /** Raises a note, which is never an error. */
  public static void raiseNote(ErrorCode code, String message) {
    raise(Warning.Level.NOTE, code.toException(message));
  }

  /** Returns whether {@link #raiseWarning} throws the codes of strict mode. */
  public static boolean isStrictMode() {
    return !CURRENT.isBound() || CURRENT.get().isStrict;
  }

  /** Runs {@code work} of the current statement outside strict mode. */
  public static void runLeniently(Runnable work) {
    Warnings warnings = CURRENT.get();
    boolean wasStrict = warnings.isStrict;
    warnings.isStrict = false;
    try {
      work.run();
    } finally {
      warnings.isStrict = wasStrict;
    }
  }

  /** Returns the end of a message about the row that a write is computing, such as " at row 1". */
  public static String describeRow() {
    long number = CURRENT.isBound() ? CURRENT.get().rowNumber : 1;
    return number == UNKNOWN_ROW_NUMBER ? "" : " at row " + number;
  }

  public static void setRowNumber(long rowNumber) {
    if (CURRENT.isBound()) {
      CURRENT.get().rowNumber = rowNumber;
    }
  }

  /** Outside any statement, as in an index backfill, nobody reads warnings, so it is strict. */
  private static void raise(Warning.Level level, DatabaseException condition) {
    Warnings warnings = CURRENT.isBound() ? CURRENT.get() : new Warnings().setStrict(true);
    warnings.add(level, condition);
  }

  /**
   * Returns {@code program} with each page's warnings after its output; see {@link #addFromPage}.
   */
  public static ShardProgram collectInProgram(ShardProgram program, boolean isStrict) {
    return (view, arguments, continuation, output) -> {
      Warnings warnings = new Warnings().setStrict(isStrict);
      byte[] next =
          warnings.<byte @Nullable []>callCollecting(
              () -> program.execute(view, arguments, continuation, output));
      warnings.writeTrailer(output);
      return next;
    };
  }

  /** Returns the result of {@code work}, and adds what it raises to this object. */
  public <T extends @Nullable Object> T callCollecting(Supplier<T> work) {
    return ScopedValue.where(CURRENT, this).call(work::get);
  }

  public void runCollecting(Runnable work) {
    ScopedValue.where(CURRENT, this).run(work);
  }

  public Warnings setStrict(boolean isStrict) {
    this.isStrict = isStrict;
    return this;
  }

  /** Adds {@code condition}, or throws it if strict mode makes it an error. */
  public void add(Warning.Level level, DatabaseException condition) {
    Warning warning = new Warning(level, condition.truncateMessage(MAX_MESSAGE_LENGTH), rowNumber);
    if (warning.isErrorInStrictMode()) {
      recordStrictError(condition);
    }
    count++;
    noteCount += level == Warning.Level.NOTE ? 1 : 0;
    retain(warning);
  }

  /**
   * Adds the warnings at the end of a page of {@link #collectInProgram}, and returns the length of
   * the output before them. The scan of a write can run as a query, so strict mode applies here
   * too.
   */
  public int addFromPage(byte[] output) {
    int end = output.length - 1;
    if (output[end] == 0) {
      return end;
    }
    end -= Integer.BYTES;
    int length = new ByteReader(output, end, Integer.BYTES).readInt();
    ByteReader reader = new ByteReader(output, end - length, length);
    if (reader.readBoolean()) {
      recordStrictError(DatabaseException.readFrom(reader));
    }
    count += reader.readVarLong();
    noteCount += reader.readVarLong();
    reader.readList(Warning::readFrom).forEach(this::retain);
    return end - length;
  }

  /**
   * Restores the order of an INSERT's rows, which the router and several shards process, and drops
   * the warnings of the rows after {@code lastRowNumber}.
   */
  public void sortByRowNumber(long lastRowNumber) {
    if (!retained.isEmpty()) {
      retained.sort(Comparator.comparingLong(Warning::rowNumber));
    }
    while (!retained.isEmpty() && retained.getLast().rowNumber() > lastRowNumber) {
      noteCount -= retained.removeLast().level() == Warning.Level.NOTE ? 1 : 0;
      count--;
    }
  }

  /** Replaces the conditions by those of {@code other}, and returns this object. */
  public Warnings copyFrom(Warnings other) {
    retained = new ArrayList<>(other.retained);
    count = other.count;
    noteCount = other.noteCount;
    return this;
  }

  public List<Warning> getRetained() {
    return retained;
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns whether a warning was not retained for lack of memory. */
  public boolean isTruncated() {
    return isTruncated;
  }

  /** Returns the number of all conditions, retained or not. */
  public long getCount() {
    return count;
  }

  public long getNoteCount() {
    return noteCount;
  }

  /** Prepares for another statement or attempt. Lists that were returned stay as they are. */
  public void clear() {
    retained = List.of();
    retainedBytes = 0;
    isTruncated = false;
    count = 0;
    noteCount = 0;
    isStrict = false;
    rowNumber = 1;
    strictError = null;
  }

  private void recordStrictError(DatabaseException error) {
    if (isStrict) {
      throw error;
    }
    strictError = strictError == null ? error : strictError;
  }

  /** Keeps {@code warning}, which is counted already, if there is room. */
  private void retain(Warning warning) {
    for (int index = 0; warning.isReportedOnce() && index < retained.size(); index++) {
      Warning earlier = retained.get(index);
      if (earlier.condition().getMessage().equals(warning.condition().getMessage())) {
        if (warning.rowNumber() < earlier.rowNumber()) {
          retained.remove(index);
          retained.add(warning);
        }
        count--;
        return;
      }
    }
    if (retained.isEmpty()) {
      retained = new ArrayList<>();
    }
    if (retained.size() < MAX_RETAINED_COUNT && !isTruncated) {
      long byteCount =
          retainedBytes + WARNING_OVERHEAD_BYTES + 2L * warning.condition().getMessage().length();
      isTruncated = !isMemoryGranted.test(byteCount);
      if (!isTruncated) {
        retainedBytes = byteCount;
        retained.add(warning);
      }
    }
  }

  /** Ends a page with these warnings, as {@link #addFromPage} reads them. */
  public void writeTrailer(ByteWriter output) {
    if (count > 0) {
      int start = output.getSize();
      output.writeBoolean(strictError != null);
      if (strictError != null) {
        strictError.writeTo(output);
      }
      output.writeVarLong(count).writeVarLong(noteCount).writeList(retained, Warning::writeTo);
      output.writeInt(output.getSize() - start);
    }
    output.writeBoolean(count > 0);
  }
}
