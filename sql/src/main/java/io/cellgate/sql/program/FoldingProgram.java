package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.CandidateIndex;
import io.cellgate.sql.expression.ConstantFolding;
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
  private @Nullable Object[] foldedParameters = {};
  private @Nullable ShardProgram folded;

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
    if (folded == null || !Arrays.deepEquals(parameters, foldedParameters)) {
      folded = mapExpressions.apply(expression -> ConstantFolding.fold(expression, parameters));
      foldedParameters = parameters;
    }
    return folded.execute(view, arguments, continuation, output);
  }
}
