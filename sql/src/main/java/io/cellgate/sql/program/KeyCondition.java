package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.type.SqlType;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A restriction of an index: values for its first key columns, and bounds for the next one.
 *
 * @param prefix for each leading key column, its alternative values; {@link #IS_NULL} selects NULL
 * @param like instead of bounds, a LIKE whose pattern restricts the next column by its start
 */
public record KeyCondition(
    List<List<BoundExpression>> prefix,
    @Nullable Bound lower,
    @Nullable Bound upper,
    @Nullable Call like) {
  /** Any other expression that evaluates to NULL selects no key. */
  public static final BoundExpression IS_NULL = new Constant(null, SqlType.NULL);

  public static final KeyCondition ALL_KEYS = new KeyCondition(List.of(), null, null, null);

  /** One end of a range. */
  public record Bound(BoundExpression value, boolean inclusive) {
    void writeTo(ByteWriter writer) {
      value.writeTo(writer);
      writer.writeBoolean(inclusive);
    }

    static Bound readFrom(ByteReader reader) {
      return new Bound(BoundExpression.readFrom(reader), reader.readBoolean());
    }
  }

  public Stream<BoundExpression> getExpressions() {
    Stream<Bound> bounds = Stream.concat(Stream.ofNullable(lower), Stream.ofNullable(upper));
    return Stream.of(
            prefix.stream().flatMap(List::stream),
            bounds.map(Bound::value),
            Stream.<BoundExpression>ofNullable(like))
        .flatMap(Function.identity());
  }

  /** Returns the most spans that this condition produces. */
  public long getSpanCount() {
    return prefix.stream().mapToLong(List::size).reduce(1, Math::multiplyExact);
  }

  /** Returns whether every span is a single key of {@code index}. */
  public boolean selectsSingleKeys(IndexDefinition index) {
    return index.unique()
        && !prefix.isEmpty()
        && prefix.size() == index.columns().size()
        && prefix.stream().noneMatch(values -> values.contains(IS_NULL));
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(
        prefix, (values, output) -> output.writeList(values, BoundExpression::writeTo));
    Optionals.write(writer, lower, Bound::writeTo);
    Optionals.write(writer, upper, Bound::writeTo);
    Optionals.write(writer, like, Call::writeTo);
  }

  static KeyCondition readFrom(ByteReader reader) {
    return new KeyCondition(
        reader.readList(input -> input.readList(BoundExpression::readFrom)),
        Optionals.read(reader, Bound::readFrom),
        Optionals.read(reader, Bound::readFrom),
        (Call) Optionals.read(reader, BoundExpression::readFrom));
  }
}
