package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.ast.Statement.Insert.Mode;
import io.cellgate.sql.catalog.IdCounter;
import io.cellgate.sql.type.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Inserts rows in order, and outputs an {@link InsertResult}. It has one page: the router divides a
 * large INSERT into several calls, so that no row is sent twice. It returns {@link
 * WriteResult#COMMIT_DEFERRED} if the router must see the output before the commit.
 *
 * @param update the ON DUPLICATE KEY UPDATE clause, which takes precedence over {@code mode}
 */
public record InsertProgram(GuardedTable table, Mode mode, @Nullable RowUpdate update)
    implements ShardProgram {
  /** A {@link RowFormat} row, and its position in the statement, from 1. */
  public record NewRow(int number, byte[] rowBytes, IdSource idSource) {}

  /** Where a row's AUTO_INCREMENT value comes from. */
  public enum IdSource {
    /** The row has no value, or one that no router will generate. */
    CLAIMED,
    /**
     * Claimed, and the reason for later generated values, which are too high if it is not inserted.
     */
    CLAIMED_BEFORE_GENERATED,
    /** The router must claim the value if it is new to the table. */
    UNCLAIMED,
    GENERATED,
    /** Generated, and due to a later row of the statement if this one is not inserted. */
    GENERATED_BEFORE_OTHERS
  }

  /** Returns whether an invalid value is an error, and not adjusted with a warning. */
  public boolean isStrict() {
    return mode != Mode.IGNORE;
  }

  /** Returns whether a duplicate key can leave a row uninserted without failing the statement. */
  public boolean canSkipRows() {
    return mode == Mode.IGNORE || update != null;
  }

  /** Returns whether every row is inserted as it is, unless the statement fails. */
  public boolean isPlain() {
    return mode == Mode.INSERT && update == null;
  }

  /**
   * If {@code reportsFailure}, a row's error is part of the output and is not thrown.
   *
   * @param idCheckPosition see {@link IdCounter#requireCheckedRange}
   */
  public static byte[] encodeArguments(
      List<NewRow> rows,
      @Nullable Object[] parameters,
      boolean reportsFailure,
      long idCheckPosition) {
    ByteWriter writer = new ByteWriter().writeBoolean(reportsFailure).writeLong(idCheckPosition);
    Values.writeAll(writer, parameters);
    rows.forEach(
        row -> writer.writeVarInt(row.number).writeBytes(row.rowBytes).writeEnum(row.idSource));
    return writer.toByteArray();
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    table.guard().require(view);
    ByteReader reader = new ByteReader(arguments);
    boolean reportsFailure = reader.readBoolean();
    IdCounter.requireCheckedRange(view, reader.readLong());
    InsertPage page = new InsertPage(this, view, Values.readAll(reader), reportsFailure);
    IdSource[] idSources = IdSource.values();
    boolean proceeds = true;
    while (proceeds && reader.getRemaining() > 0) {
      proceeds =
          page.addRow(
              new NewRow(reader.readVarInt(), reader.readBytes(), reader.readEnum(idSources)));
    }
    page.getResult().writeTo(output);
    return page.defersCommit() ? WriteResult.COMMIT_DEFERRED : null;
  }

  public byte[] encode() {
    ByteWriter writer = ProgramDecoder.Kind.INSERT.startProgram();
    table.writeTo(writer);
    Optionals.write(writer.writeEnum(mode), update, RowUpdate::writeTo);
    return writer.toByteArray();
  }

  static InsertProgram readFrom(ByteReader reader) {
    return new InsertProgram(
        GuardedTable.readFrom(reader),
        reader.readEnum(Mode.values()),
        Optionals.read(reader, RowUpdate::readFrom));
  }
}
