package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.catalog.TableGuard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks the versions of all tables and views of a statement at its cut. A table that no scan
 * reaches still decides the statement's columns and errors.
 */
public record GuardProgram(List<TableGuard> guards) implements ShardProgram {
  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    guards.forEach(guard -> guard.require(view));
    return null;
  }

  public byte[] encode() {
    return ProgramDecoder.Kind.GUARD
        .startProgram()
        .writeList(guards, TableGuard::writeTo)
        .toByteArray();
  }

  static GuardProgram readFrom(ByteReader reader) {
    return new GuardProgram(reader.readList(TableGuard::readFrom));
  }
}
