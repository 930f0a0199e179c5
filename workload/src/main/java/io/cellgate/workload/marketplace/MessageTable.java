package io.cellgate.workload.marketplace;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Wide rows that give a dataset its size. No request of the mix uses them, and a row's contents
 * follow from its key.
 */
public final class MessageTable {
  static final String DEFINITIONS =
      "message_id BIGINT PRIMARY KEY, buyer_id BIGINT NOT NULL, seller_id BIGINT NOT NULL,"
          + " body VARCHAR(2000) NOT NULL";

  /** A body has 5 to 15 passages, and so 1,000 characters on average. */
  private static final int MIN_PASSAGE_COUNT = 5;

  private static final int MAX_PASSAGE_COUNT = 15;
  private static final int PASSAGE_LENGTH = 100;

  /** Above the window of the compressors, so that they find repeated words but no passage. */
  private static final int TEXT_LENGTH = 16 << 20;

  private static final int WORD_COUNT = 50_000;

  private final String text = createText();
  private final Dataset dataset;

  private MessageTable(Dataset dataset) {
    this.dataset = dataset;
  }

  /** The count is in the name, so that tables of different sizes never share rows. */
  public static LoadedTable createTable(Dataset dataset, long rowCount) {
    return new LoadedTable("messages_" + rowCount, rowCount, new MessageTable(dataset)::createRows);
  }

  /** Draws random words with the frequencies of Zipf's law. */
  private static String createText() {
    RandomGenerator random = new SplittableRandom(1);
    String[] words = new String[WORD_COUNT];
    for (int rank = 1; rank < WORD_COUNT; rank++) {
      int[] letters =
          random.ints(2 + (int) Math.log(rank) / 2 + random.nextInt(3), 'a', 'z' + 1).toArray();
      words[rank] = new String(letters, 0, letters.length);
    }
    StringBuilder text = new StringBuilder();
    while (text.length() < TEXT_LENGTH) {
      text.append(words[(int) Math.pow(WORD_COUNT - 1, random.nextDouble())]).append(' ');
    }
    return text.toString();
  }

  private List<Object[]> createRows(long key) {
    RandomGenerator random = new SplittableRandom(key);
    String[] passages = new String[random.nextInt(MIN_PASSAGE_COUNT, MAX_PASSAGE_COUNT + 1)];
    for (int index = 0; index < passages.length; index++) {
      int start = random.nextInt(TEXT_LENGTH - PASSAGE_LENGTH);
      passages[index] = text.substring(start, start + PASSAGE_LENGTH);
    }
    return List.<Object[]>of(
        new Object[] {
          key,
          1 + random.nextLong(dataset.getBuyerCount()),
          1 + random.nextLong(dataset.getSellerCount()),
          String.join("", passages)
        });
  }
}
