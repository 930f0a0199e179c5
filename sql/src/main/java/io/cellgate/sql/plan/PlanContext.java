package io.cellgate.sql.plan;

import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a statement's names and parameters refer to. {@code database} is the current one. */
public record PlanContext(
    Catalog catalog,
    @Nullable String database,
    List<SqlType> parameterTypes,
    Collation connectionCollation,
    VariableReader variables) {}
