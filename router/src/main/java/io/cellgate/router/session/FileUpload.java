package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.ast.LoadedFile;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.spill.QueryMemory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Receives the file of one LOAD DATA into memory, so that the statement can run, be repeated and
 * roll back like any INSERT. See journal/import.md.
 */
final class FileUpload {
  private static final byte[] EMPTY = {};

  private final SessionState state;
  private final Responder responder;
  private final QueryMemory memory;
  private byte[] content = EMPTY;
  private int length;

  /** Is reported at the end of the file, since the client reads nothing before that. */
  private @Nullable DatabaseException failure;

  FileUpload(SessionState state, Responder responder) {
    this.state = state;
    this.responder = responder;
    this.memory = state.server.queryResources.createParseMemory(state::getBudgetOwner);
  }

  /** Returns null unless {@code statement} is LOAD DATA. */
  static @Nullable LoadedFile findFile(Statement statement) {
    return statement instanceof Statement.Insert insert ? insert.file() : null;
  }

  /** Passes {@code template} with the content of its file to {@code next}. */
  void receiveFile(StatementTemplate template, Consumer<StatementTemplate> next) {
    Statement.Insert insert = (Statement.Insert) template.getStatement();
    LoadedFile file = requireNonNull(insert.file());
    Runnable finish =
        () -> {
          if (failure != null) {
            throw failure;
          }
          next.accept(
              template.withStatement(
                  Statement.Insert.ofFile(
                      insert.table(),
                      insert.mode(),
                      file.withContent(ByteBuffer.wrap(content, 0, length)))));
        };
    state.connection.requestFile(
        file.name(),
        payload -> {
          if (payload.length == 0) {
            responder.runGuarded(finish);
          } else if (failure == null) {
            appendPayload(payload);
          }
        });
  }

  void failUpload(DatabaseException error) {
    failure = error;
  }

  void releaseMemory() {
    content = EMPTY;
    memory.releaseAll();
  }

  private void appendPayload(byte[] payload) {
    try {
      reserveCapacity((long) length + payload.length);
      System.arraycopy(payload, 0, content, length, payload.length);
      length += payload.length;
    } catch (DatabaseException e) {
      failure = e;
      releaseMemory();
    }
  }

  private void reserveCapacity(long minCapacity) {
    long maxCapacity = (Long) requireNonNull(state.getSettings().getValue("max_allowed_packet"));
    if (minCapacity > maxCapacity) {
      throw ClusterError.TRANSACTION_TOO_LARGE.toException(
          "The file of LOAD DATA exceeds %d bytes; split it, or use 'cellgate import'"
              .formatted(maxCapacity));
    }
    if (minCapacity > content.length) {
      int capacity = (int) Math.clamp(2L * content.length, minCapacity, maxCapacity);
      memory.setBytes(capacity);
      content = Arrays.copyOf(content, capacity);
    }
  }
}
