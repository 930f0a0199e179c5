package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.codec.CodedEnum;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.type.Values;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog stores about the job of an ALTER TABLE: enough for any router to complete the
 * statement, and afterwards its outcome.
 *
 * @param error non-null if and only if {@code state} is FAILED
 */
record StatementJob(
    SchemaJob job,
    String text,
    @Nullable String currentDatabase,
    LocalDateTime startTime,
    State state,
    @Nullable DatabaseException error) {
  /** Every shard stores each job, and only a running one needs its whole statement. */
  private static final int MAX_ENDED_TEXT_LENGTH = 200;

  /** */
  enum State implements CodedEnum {
    RUNNING(0),
    COMPLETED(1),
    FAILED(2);

    private final int code;

    State(int code) {
      this.code = code;
    }

    @Override
    public int getCode() {
      return code;
    }
  }

  boolean isRunning() {
    return state == State.RUNNING;
  }

  boolean isCompletedKeyChange() {
    return state == State.COMPLETED && job.copiesRows();
  }

  /**
   * Returns false if the statement had bytes that are not UTF-8, which {@code text} has lost, or if
   * it alters a temporary table, and so has no text.
   */
  boolean isResumable() {
    return !text.isEmpty() && text.indexOf('\uFFFD') < 0;
  }

  DdlStatement.AlterTable parseStatement() {
    return (DdlStatement.AlterTable) Parser.parse(text).statement();
  }

  /** Returns this job as failed with {@code cause}, or as completed if that is null. */
  StatementJob withOutcome(@Nullable DatabaseException cause) {
    int keptCount = Math.min(MAX_ENDED_TEXT_LENGTH, text.codePointCount(0, text.length()));
    return new StatementJob(
        job,
        text.substring(0, text.offsetByCodePoints(0, keptCount)),
        currentDatabase,
        startTime,
        cause == null ? State.COMPLETED : State.FAILED,
        cause);
  }

  void writeTo(ByteWriter writer) {
    job.writeTo(writer);
    Values.write(writer.writeString(text), currentDatabase);
    Values.write(writer, startTime);
    writer.writeEnum(state).writeBoolean(error != null);
    if (error != null) {
      error.writeTo(writer);
    }
  }

  static StatementJob readFrom(ByteReader reader) {
    return new StatementJob(
        SchemaJob.readFrom(reader),
        reader.readString(),
        (String) Values.read(reader),
        (LocalDateTime) requireNonNull(Values.read(reader)),
        reader.readEnum(State.values()),
        reader.readBoolean() ? DatabaseException.readFrom(reader) : null);
  }
}
