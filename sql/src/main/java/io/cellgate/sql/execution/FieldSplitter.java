package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.ast.LoadedFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits the file of LOAD DATA into fields. It follows MySQL also where a file is malformed, which
 * no CSV library does.
 */
final class FieldSplitter {
  private static final int END = -1;
  private static final int NO_CHARACTER = -2;
  private static final byte[] NULL_WORD = {'N', 'U', 'L', 'L'};

  private final LoadedFile.Format format;
  private final ByteBuffer input;
  private final int quote;
  private final int escape;
  private final ByteWriter field = new ByteWriter();
  private boolean isAtLineStart = true;
  private boolean isAtLineEnd;
  private boolean wasQuoted;
  private boolean hasNullEscape;

  FieldSplitter(LoadedFile.Format format, ByteBuffer content) {
    this.format = format;
    this.input = content.duplicate();
    this.quote = format.quote().isEmpty() ? NO_CHARACTER : format.quote().charAt(0);
    this.escape = format.escape().isEmpty() ? NO_CHARACTER : format.escape().charAt(0);
    for (long line = 0; line < format.ignoredLineCount() && input.hasRemaining(); line++) {
      finishLine();
    }
  }

  /** Reads the next field, and returns false if the line has no more. */
  boolean readField() {
    if (isAtLineStart) {
      isAtLineStart = false;
      while (input.hasRemaining() && !acceptText(format.linePrefix())) {
        readByte();
      }
    }
    isAtLineEnd |= !input.hasRemaining();
    if (isAtLineEnd) {
      return false;
    }
    field.truncate(0);
    hasNullEscape = false;
    wasQuoted = false;
    boolean startsQuoted = acceptByte(quote);
    while (input.hasRemaining()) {
      if (acceptEscapedByte()) {
        continue;
      }
      if (!startsQuoted && acceptTerminator()) {
        return true;
      }
      int next = readByte();
      if (startsQuoted
          && next == quote
          && !acceptByte(quote)
          && (!input.hasRemaining() || acceptTerminator())) {
        wasQuoted = true;
        return true;
      }
      field.writeByte(next);
    }
    if (startsQuoted) {
      // Without its closing quote, the opening one is part of the value.
      byte[] bytes = field.toByteArray();
      field.truncate(0);
      field.writeByte(quote).writeRaw(bytes);
    }
    return true;
  }

  /** Returns the field that was read, or null for NULL. */
  byte @Nullable [] getField() {
    byte[] bytes = field.toByteArray();
    boolean isNull =
        (hasNullEscape && bytes.length == 1)
            || (!wasQuoted && quote != NO_CHARACTER && Arrays.equals(bytes, NULL_WORD));
    return isNull ? null : bytes;
  }

  /** Moves to the next line. Returns whether it has skipped bytes, and then found a terminator. */
  boolean finishLine() {
    boolean hasSkippedBytes = false;
    boolean hasFoundEnd = isAtLineEnd;
    while (!hasFoundEnd && input.hasRemaining()) {
      hasFoundEnd = acceptText(format.lineTerminator());
      hasSkippedBytes |= !hasFoundEnd;
      if (!hasFoundEnd && readByte() == escape) {
        readByte();
      }
    }
    isAtLineStart = true;
    isAtLineEnd = false;
    return hasSkippedBytes && hasFoundEnd;
  }

  private boolean acceptTerminator() {
    isAtLineEnd = acceptText(format.lineTerminator());
    return isAtLineEnd || acceptText(format.fieldTerminator());
  }

  /** An escape character that is also the quote escapes only itself. */
  private boolean acceptEscapedByte() {
    if (peekByte(0) != escape) {
      return false;
    }
    int escaped = peekByte(1);
    if (escaped != END && escape == quote && escaped != escape) {
      return false;
    }
    readByte();
    readByte();
    hasNullEscape |= escaped == 'N';
    field.writeByte(
        switch (escaped) {
          case END -> escape;
          case '0' -> 0;
          case 'b' -> '\b';
          case 'n' -> '\n';
          case 'r' -> '\r';
          case 't' -> '\t';
          case 'Z' -> 0x1A;
          default -> escaped;
        });
    return true;
  }

  private boolean acceptText(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (peekByte(index) != text.charAt(index)) {
        return false;
      }
    }
    input.position(input.position() + text.length());
    return true;
  }

  private boolean acceptByte(int expected) {
    return peekByte(0) == expected && readByte() != END;
  }

  private int peekByte(int distance) {
    return distance < input.remaining()
        ? Byte.toUnsignedInt(input.get(input.position() + distance))
        : END;
  }

  private int readByte() {
    return input.hasRemaining() ? Byte.toUnsignedInt(input.get()) : END;
  }
}
