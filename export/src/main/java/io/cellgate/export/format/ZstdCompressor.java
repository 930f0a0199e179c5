package io.cellgate.export.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Compresses Parquet pages. parquet-java's own codecs need Hadoop. */
final class ZstdCompressor implements CompressionCodecFactory.BytesInputCompressor {
  private final ZstdCompressCtx context = new ZstdCompressCtx().setLevel(1);
  private final InputBuffer input = new InputBuffer();
  private byte[] output = new byte[0];

  /** The result is valid until the next call, as with parquet-java's own compressors. */
  @Override
  public BytesInput compress(BytesInput page) throws IOException {
    input.reset();
    page.writeAllTo(input);
    int maxLength = Math.toIntExact(Zstd.compressBound(input.size()));
    if (output.length < maxLength) {
      output = new byte[maxLength];
    }
    return BytesInput.from(
        output,
        0,
        context.compressByteArray(output, 0, output.length, input.getBuffer(), 0, input.size()));
  }

  @Override
  public CompressionCodecName getCodecName() {
    return CompressionCodecName.ZSTD;
  }

  @Override
  public void release() {
    context.close();
  }

  private static final class InputBuffer extends ByteArrayOutputStream {
    byte[] getBuffer() {
      return buf;
    }
  }
}
