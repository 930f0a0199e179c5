package io.cellgate.sql.plan;

import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ParameterSlot;
import io.cellgate.sql.type.Collation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a statement's names and parameters refer to.
 *
 * @param database the current one
 * @param parameters each a {@link ParameterSlot}, or a conversion of one
 * @param hasPlaceholders whether a client sends the parameters; otherwise they stand for literals
 */
public record PlanContext(
    Catalog catalog,
    @Nullable String database,
    List<BoundExpression> parameters,
    boolean hasPlaceholders,
    Collation connectionCollation,
    PlanOptions options,
    VariableReader variables) {
  public PlanContext withOptions(PlanOptions newOptions) {
    return new PlanContext(
        catalog, database, parameters, hasPlaceholders, connectionCollation, newOptions, variables);
  }
}
