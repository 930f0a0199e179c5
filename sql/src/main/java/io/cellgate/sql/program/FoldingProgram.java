package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.CandidateIndex;
import io.cellgate.sql.expression.ConstantFolding;
import io.cellgate.sql.type.ValueBudget;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A scan with a long list of terms, which it indexes for the parameters of each execution. The
 * pages of one execution share the result.
 */
final class FoldingProgram implements ShardProgram {
  private final Function<UnaryOperator<BoundExpression>, ShardProgram> mapExpressions;

  /**
   * Several threads can run one program. No budget counts the value, so the collector may drop it.
   */
  private volatile SoftReference<Folded> lastFolded = new SoftReference<>(null);

  private record Folded(@Nullable Object[] parameters, ShardProgram program) {}

  private FoldingProgram(Function<UnaryOperator<BoundExpression>, ShardProgram> mapExpressions) {
    this.mapExpressions = mapExpressions;
  }

  /**
   * {@code mapExpressions} returns a program that takes {@link ScanArguments}, with changed
   * expressions.
   */
  static ShardProgram wrapIfNeeded(
      Function<UnaryOperator<BoundExpression>, ShardProgram> mapExpressions) {
    List<BoundExpression> expressions = new ArrayList<>();
    ShardProgram program =
        mapExpressions.apply(expression -> {
          expressions.add(expression);
          return expression;
        });
    return expressions.stream().anyMatch(CandidateIndex::containsList)
        ? new FoldingProgram(mapExpressions)
        : program;
  }

  @Override
  public byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    @Nullable Object[] parameters = ScanArguments.decode(arguments).parameters();
    Folded folded = lastFolded.get();
    if (folded == null || !Arrays.deepEquals(parameters, folded.parameters)) {
      // With the page's own budget, folding a long list would end the page after one row.
      folded =
          new Folded(
              parameters,
              ValueBudget.callLimited(() ->
                  mapExpressions.apply(
                      expression -> ConstantFolding.fold(expression, parameters))));
      lastFolded = new SoftReference<>(folded);
    }
    return folded.program.execute(view, arguments, continuation, output);
  }
}
