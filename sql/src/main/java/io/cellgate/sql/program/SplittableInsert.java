package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import io.cellgate.core.shard.SplittableProgram;
import io.cellgate.sql.Warnings;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An {@link InsertProgram} as a node runs it: with its warnings, and in parts of a page. */
final class SplittableInsert implements SplittableProgram {
  private final ShardProgram program;

  SplittableInsert(InsertProgram insert) {
    this.program = ProgramDecoder.addScopes(insert, insert.isStrict());
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    return program.execute(view, arguments, continuation, output);
  }

  @Override
  public byte[] getPartArguments(byte[] arguments, int partCount) {
    return InsertProgram.limitRowCount(
        arguments, Math.ceilDiv(PageLimits.ON_PRIMARIES.keyCount(), partCount));
  }

  @Override
  public Page mergePages(Page first, Page second) {
    InsertResult earlier = InsertResult.readFrom(new ByteReader(first.output()));
    InsertResult later = InsertResult.readFrom(new ByteReader(second.output()));
    ByteWriter output = new ByteWriter();
    new InsertResult(
            Stream.concat(earlier.conflicts().stream(), later.conflicts().stream()).toList(),
            Stream.concat(earlier.unclaimedIds().stream(), later.unclaimedIds().stream()).toList(),
            later.failure())
        .writeTo(output);
    Warnings warnings = new Warnings();
    warnings.addFromPage(first.output());
    warnings.addFromPage(second.output());
    warnings.writeTrailer(output);
    return new Page(output.toByteArray(), second.continuation());
  }
}
