package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.LockMode;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.expression.BoundExpression;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Updates the rows that {@code scan} finds, or deletes them if {@code update} is null. It takes
 * {@link ScanArguments} and outputs a {@link WriteResult}. The update must not move a row to a key
 * that the scan has yet to visit.
 */
public record ModifyProgram(TableScan scan, @Nullable RowUpdate update) implements ShardProgram {
  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ScanArguments scanArguments = ScanArguments.decode(arguments);
    PageBudget budget = new PageBudget(scanArguments.pageLimits());
    ModifyPage page =
        new ModifyPage(
            new TableWriter(scan.getDefinition(), new LocalShard(scan.getDefinition(), view)),
            update,
            scanArguments,
            budget,
            output);
    try {
      byte[] next =
          new JoinScanner(
                  List.of(scan.withLocking(getLocking(update))),
                  false,
                  view,
                  scanArguments,
                  budget,
                  page)
              .scanPage(continuation);
      return next == null && page.defersCommit() ? WriteResult.COMMIT_DEFERRED : next;
    } catch (DatabaseException e) {
      if (!WriteResult.isReportedFailure(e, scan.getDefinition(), update)) {
        throw e;
      }
      page.writeResult(e);
      return WriteResult.COMMIT_DEFERRED;
    }
  }

  /** As in InnoDB, only an UPDATE has semi-consistent reads. {@code update} is null for DELETE. */
  public static Locking getLocking(@Nullable RowUpdate update) {
    return update != null
        ? new Locking(LockMode.EXCLUSIVE, Locking.WaitPolicy.WAIT_IF_MATCHING)
        : Locking.EXCLUSIVE;
  }

  ModifyProgram mapExpressions(UnaryOperator<BoundExpression> mapping) {
    return new ModifyProgram(
        scan.mapConditions(mapping), update == null ? null : update.mapExpressions(mapping));
  }

  public byte[] encode() {
    ByteWriter writer = ProgramDecoder.Kind.MODIFY.startProgram();
    scan.removeKeyConditions().writeTo(writer);
    Optionals.write(writer, update, RowUpdate::writeTo);
    return writer.toByteArray();
  }

  static ModifyProgram readFrom(ByteReader reader) {
    return new ModifyProgram(
        TableScan.readFrom(reader), Optionals.read(reader, RowUpdate::readFrom));
  }
}
