package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import io.cellgate.core.shard.SplittableProgram;
import io.cellgate.sql.Warnings;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link ModifyProgram} as a node runs it: with its warnings, and in parts of a page. */
final class SplittableModify implements SplittableProgram {
  private final ShardProgram program;

  SplittableModify(ModifyProgram modify) {
    this.program =
        ProgramDecoder.addScopes(FoldingProgram.wrapIfNeeded(modify::mapExpressions), true);
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    return program.execute(view, arguments, continuation, output);
  }

  @Override
  public byte[] getPartArguments(byte[] arguments, int partCount) {
    return ScanArguments.divideKeyLimit(arguments, partCount);
  }

  @Override
  public Page mergePages(Page first, Page second) {
    WriteResult earlier = WriteResult.readFrom(new ByteReader(first.output()));
    WriteResult later = WriteResult.readFrom(new ByteReader(second.output()));
    List<Long> ids =
        Stream.concat(earlier.unclaimedIds().stream(), later.unclaimedIds().stream()).toList();
    ByteWriter output = new ByteWriter();
    new WriteResult(
            earlier.changedRows() + later.changedRows(),
            earlier.matchedRows() + later.matchedRows(),
            ids,
            later.failure())
        .writeTo(output);
    Warnings warnings = new Warnings();
    warnings.addFromPage(first.output());
    warnings.addFromPage(second.output());
    warnings.writeTrailer(output);
    boolean defersCommit = second.continuation() == null && !ids.isEmpty();
    return new Page(
        output.toByteArray(), defersCommit ? WriteResult.COMMIT_DEFERRED : second.continuation());
  }
}
