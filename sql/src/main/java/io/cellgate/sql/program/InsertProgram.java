package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.ast.Statement.Insert.Mode;
import io.cellgate.sql.catalog.IdCounter;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Inserts rows in order, and outputs an {@link InsertResult}. The router divides a large INSERT
 * into several calls, so that no row is sent twice. A call has several pages only if it meets large
 * rows. It returns {@link WriteResult#COMMIT_DEFERRED} if the router must see the output before the
 * commit.
 *
 * @param update the ON DUPLICATE KEY UPDATE clause, which takes precedence over {@code mode}
 */
public record InsertProgram(GuardedTable table, Mode mode, @Nullable RowUpdate update)
    implements ShardProgram {
  /**
   * A {@link RowFormat} row, and its position in the statement, from 1, and what else its update
   * reads.
   */
  public record NewRow(
      int number,
      byte[] rowBytes,
      IdSource idSource,
      IdInterval interval,
      @Nullable Object[] otherValues) {}

  /**
   * The values that were reserved together with a row's generated one. No update may assign them.
   */
  public record IdInterval(long first, long last) {
    public static final IdInterval EMPTY = new IdInterval(1, 0);

    boolean contains(long id) {
      return first <= id && id <= last;
    }
  }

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
    GENERATED_BEFORE_OTHERS,
    /**
     * Generated, but an earlier row of the statement may have stored it, which is an ordinary
     * duplicate. The router refuses the value if another statement stored it.
     */
    GENERATED_AND_SHARED
  }

  /** Returns whether an invalid value is an error, and not adjusted with a warning. */
  public boolean isStrict() {
    return mode != Mode.IGNORE;
  }

  /** Returns whether a duplicate key can leave a row uninserted without failing the statement. */
  public boolean canSkipRows() {
    return mode == Mode.IGNORE || update != null;
  }

  /** Returns whether ON DUPLICATE KEY UPDATE assigns the AUTO_INCREMENT column. */
  public boolean assignsId() {
    return update != null
        && update.assignsAny(List.of(table.definition().findAutoIncrementColumn()));
  }

  /** Returns whether ON DUPLICATE KEY UPDATE reads a generated value, or can assign one. */
  public boolean dependsOnProposedId() {
    TableDefinition definition = table.definition();
    int column = definition.findAutoIncrementColumn();
    return update != null
        && (assignsId()
            || update
                .getExpressions()
                .anyMatch(value -> readsSlot(value, definition.columns().size() + column)));
  }

  private static boolean readsSlot(BoundExpression expression, int slot) {
    return expression instanceof ColumnSlot column
        ? column.slot() == slot
        : expression.getOperands().stream().anyMatch(operand -> readsSlot(operand, slot));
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
    ByteWriter writer =
        new ByteWriter()
            .writeInt(Integer.MAX_VALUE)
            .writeBoolean(reportsFailure)
            .writeLong(idCheckPosition);
    Values.writeAll(writer, parameters);
    for (NewRow row : rows) {
      writer.writeVarInt(row.number).writeBytes(row.rowBytes).writeEnum(row.idSource);
      Values.writeAll(
          writer.writeVarLong(row.interval.first).writeVarLong(row.interval.last), row.otherValues);
    }
    return writer.toByteArray();
  }

  /** Returns {@code arguments} with which a call ends after {@code maxRowCount} rows. */
  static byte[] limitRowCount(byte[] arguments, int maxRowCount) {
    return new ByteWriter(arguments.length)
        .writeInt(maxRowCount)
        .writeRaw(arguments, Integer.BYTES, arguments.length - Integer.BYTES)
        .getBuffer();
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    table.guard().require(view);
    return writeRows(new LocalShard(table.definition(), view), arguments, continuation, output);
  }

  /**
   * Does the work of {@link #execute} on {@code shards}, and returns whether the commit must wait.
   */
  public boolean writeRows(ShardSet shards, byte[] arguments, ByteWriter output) {
    return writeRows(shards, arguments, null, output) != null;
  }

  /**
   * A continuation has the offset of the next row, and whether an earlier one defers the commit.
   */
  private byte @Nullable [] writeRows(
      ShardSet shards, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    int maxRowCount = reader.readInt();
    boolean reportsFailure = reader.readBoolean();
    shards.requireCheckedRange(reader.readLong());
    InsertPage page = new InsertPage(this, shards, Values.readAll(reader), reportsFailure);
    IdSource[] idSources = IdSource.values();
    boolean defersCommit = false;
    if (continuation != null) {
      ByteReader state = new ByteReader(continuation);
      reader.skip(state.readVarInt() - reader.getOffset());
      defersCommit = state.readBoolean();
    }
    boolean proceeds = true;
    for (int count = 0;
        proceeds && count < maxRowCount && reader.getRemaining() > 0 && !shards.isPageFull();
        count++) {
      proceeds =
          page.addRow(
              new NewRow(
                  reader.readVarInt(),
                  reader.readBytes(),
                  reader.readEnum(idSources),
                  new IdInterval(reader.readVarLong(), reader.readVarLong()),
                  Values.readAll(reader)));
    }
    page.getResult().writeTo(output);
    defersCommit |= page.defersCommit();
    if (proceeds && reader.getRemaining() > 0) {
      return new ByteWriter()
          .writeVarInt(reader.getOffset())
          .writeBoolean(defersCommit)
          .toByteArray();
    }
    return defersCommit ? WriteResult.COMMIT_DEFERRED : null;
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
