package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.catalog.CatalogPrograms;
import io.cellgate.sql.type.ValueBudget;

/** Decodes the programs that routers send to nodes. The first byte of a program is its kind. */
public final class ProgramDecoder implements ShardProgram.Decoder {
  /** A change to a program's encoding needs a new constant, which goes last. */
  enum Kind {
    CATALOG,
    POINT_READ,
    SELECT,
    INSERT,
    MODIFY,
    EXPORT,
    UNLOCK,
    GUARD,
    WRITE_ENTRIES,
    GLOBAL_LOOKUP;

    ByteWriter startProgram() {
      return new ByteWriter().writeEnum(this);
    }
  }

  @Override
  public ShardProgram decode(byte[] program) {
    ByteReader reader = new ByteReader(program);
    return switch (reader.readEnum(Kind.values())) {
      case CATALOG -> ValueBudget.limitProgram(CatalogPrograms.decode(program));
      case POINT_READ -> ValueBudget.limitProgram(PointReadProgram.readFrom(reader));
      case SELECT ->
          DeferredPages.limitOutput(
              addScopes(
                  FoldingProgram.wrapIfNeeded(SelectProgram.readFrom(reader)::mapExpressions),
                  false));
      case INSERT -> new SplittableInsert(InsertProgram.readFrom(reader));
      case EXPORT -> ValueBudget.limitProgram(ExportProgram.readFrom(reader));
      case GUARD -> GuardProgram.readFrom(reader);
      case UNLOCK -> new UnlockProgram();
      case WRITE_ENTRIES -> ValueBudget.limitProgram(EntryProgram.readFrom(reader));
      case GLOBAL_LOOKUP -> GlobalLookupProgram.readFrom(reader);
      case MODIFY -> new SplittableModify(ModifyProgram.readFrom(reader));
    };
  }

  /** Gives each page of {@code program} a value budget, and appends its warnings to its output. */
  public static ShardProgram addScopes(ShardProgram program, boolean isStrict) {
    return Warnings.collectInProgram(ValueBudget.limitProgram(program), isStrict);
  }
}
