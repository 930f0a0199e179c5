package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.ShardView;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one account without the catalog's generation, which any DDL in doubt blocks. */
final class AccountReader {
  private AccountReader() {}

  /**
   * Reports whether {@code shard} and {@code cached} have the same account {@code user}, or none.
   */
  static void compareAccount(
      ShardSession session, int shard, String user, Catalog cached, Callback<Boolean> callback) {
    byte[] arguments = new ByteWriter().writeString(user).toByteArray();
    ByteWriter expected = new ByteWriter();
    Account account = cached.findAccount(user);
    if (account != null) {
      account.writeTo(expected);
    }
    session.execute(
        List.of(CatalogPrograms.Kind.READ_ACCOUNT.createRequest(shard, arguments)),
        Callback.of(
            pages ->
                callback.onSuccess(
                    Arrays.equals(pages.getFirst().output(), expected.toByteArray())),
            callback::onFailure));
  }

  /** The shard program. It writes the account in the current format, whatever is stored. */
  static byte @Nullable [] readAccount(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    byte[] value = view.get(CatalogKeys.getAccountKey(new ByteReader(arguments).readString()));
    if (value != null) {
      Account.readFrom(CatalogKeys.openValue(value)).writeTo(output);
    }
    return null;
  }
}
