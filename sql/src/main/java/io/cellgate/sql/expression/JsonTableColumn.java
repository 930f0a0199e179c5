package io.cellgate.sql.expression;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.TableSource.JsonColumn;
import io.cellgate.sql.ast.TableSource.JsonFallback;
import io.cellgate.sql.ast.TypeName;
import io.cellgate.sql.schema.ColumnConversion;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.JsonText;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Temporals;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.TypeNames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A column of JSON_TABLE, with its type and path resolved. */
public record JsonTableColumn(
    JsonColumn syntax, SqlType type, JsonPath path, SessionTimeZone timeZone) {
  public static JsonTableColumn bind(
      JsonColumn syntax, Collation connectionCollation, SessionTimeZone timeZone) {
    TypeName name = syntax.type();
    SqlType type =
        name == null
            ? SqlType.ofInteger(TypeKind.INT, true)
            : TypeNames.resolve(
                name.name(),
                name.arguments(),
                name.unsigned(),
                name.members(),
                name.collation() != null
                    ? Collation.forName(name.collation())
                    : name.characterSet() != null
                        ? Collation.forCharacterSet(name.characterSet())
                        : connectionCollation);
    if (type.kind() == TypeKind.BIT
        || type.kind() == TypeKind.ENUM
        || type.kind() == TypeKind.TIMESTAMP
        || (syntax.testsExistence() && !type.getFamily().isNumber())) {
      throw SqlError.unsupported("this " + type.kind() + " column in JSON_TABLE");
    }
    return new JsonTableColumn(syntax, type, JsonPath.parse(syntax.path()), timeZone);
  }

  /** {@code rowNumber} starts at 1. */
  public @Nullable Object computeValue(JsonNode row, long rowNumber) {
    if (syntax.type() == null) {
      return rowNumber;
    }
    List<JsonNode> matches = path.findNodes(row);
    if (syntax.testsExistence()) {
      return convertNode(JsonNodeFactory.instance.booleanNode(!matches.isEmpty()));
    }
    if (matches.isEmpty()) {
      if (syntax.onEmpty().isError()) {
        throw SqlError.JSON_TABLE_VALUE_MISSING.toException(
            "Missing value for JSON_TABLE column '" + syntax.name() + "'");
      }
      return computeDefault(syntax.onEmpty());
    }
    if (matches.size() == 1 && matches.getFirst().isNull()) {
      return null;
    }
    try {
      return convertNode(
          matches.size() == 1
              ? matches.getFirst()
              : JsonNodeFactory.instance.arrayNode().addAll(matches));
    } catch (DatabaseException error) {
      if (syntax.onError().isError()
          || error.hasCode(ClusterError.UNSUPPORTED)
          || !ColumnConversion.isValueError(error)) {
        throw error;
      }
      return computeDefault(syntax.onError());
    }
  }

  private @Nullable Object computeDefault(JsonFallback fallback) {
    String json = fallback.json();
    return json == null ? null : convertNode(JsonText.parse(JsonFunctions.normalizeArgument(json)));
  }

  private @Nullable Object convertNode(JsonNode node) {
    if (type.kind() == TypeKind.JSON) {
      return JsonText.format(node);
    }
    if (node.isNull()) {
      return null;
    }
    if (node.isContainerNode()) {
      throw SqlError.JSON_TABLE_VALUE_NOT_SCALAR.toException(
          "Can't store an array or an object in the scalar column '"
              + syntax.name()
              + "' of JSON_TABLE");
    }
    return new Warnings()
        .setStrict(true)
        .<@Nullable Object>callCollecting(() ->
            Assignment.convert(
                type,
                type.getFamily().isNumber()
                    ? JsonFunctions.toNumber(node, type.getFamily())
                    : node.isTextual() ? prepareText(node.textValue()) : JsonText.format(node),
                syntax.name()));
  }

  /** MySQL reads the date before a suffix such as the Z of ISO 8601, and applies no ON ERROR. */
  private Object prepareText(String text) {
    if (type.kind() == TypeKind.TIME
        && Temporals.isPartlyValid(type, text)
        && (Temporals.toTime(text) == null || Temporals.hasIsoSeparator(text))) {
      throw SqlError.unsupported(
          "the text %s as a TIME in JSON_TABLE; use a DATETIME or string column"
              .formatted(Assignment.quote(text)));
    }
    return type.getFamily().isTemporal()
        ? SessionTimeZone.localizeText(Temporals.removeSuffix(text), timeZone.offsetSeconds())
        : text;
  }
}
