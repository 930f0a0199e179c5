package io.cellgate.export.format;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Compresses Parquet pages. parquet-java's own codecs need Hadoop. */
final class ZstdCompressor implements CompressionCodecFactory.BytesInputCompressor {
  private final ZstdCompressCtx context = new ZstdCompressCtx().setLevel(1);

  @Override
  @SuppressWarnings("deprecation") // The replacement returns a buffer, which zstd-jni would copy.
  public BytesInput compress(BytesInput page) throws IOException {
    return BytesInput.from(context.compress(page.toByteArray()));
  }

  @Override
  public CompressionCodecName getCodecName() {
    return CompressionCodecName.ZSTD;
  }

  @Override
  public void release() {
    context.close();
  }
}
