package io.cellgate.backup.store;

import io.cellgate.backup.BackupException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Stores files in an S3 bucket. It takes its settings only from the given variables, so it reads no
 * profile and contacts no metadata service.
 */
final class S3Store implements ObjectStore {
  static final String SCHEME = "s3://";
  private static final int MAX_ATTEMPTS = 8;
  private static final int MAX_STALLED_UPLOADS = 3;

  /** Above the client's timeout of 30 s for an answer, which covers no blocked write. */
  private static final Duration DEFAULT_STALL_TIMEOUT = Duration.ofSeconds(40);

  private final S3Client client;
  private final Duration stallTimeout;
  private final String bucket;

  /** Empty, or ends with a slash. */
  private final String prefix;

  S3Store(String location, Map<String, String> environment) {
    this(location, environment, DEFAULT_STALL_TIMEOUT);
  }

  /** An upload that sends nothing for {@code stallTimeout} is repeated on a new connection. */
  S3Store(String location, Map<String, String> environment, Duration stallTimeout) {
    this.stallTimeout = stallTimeout;
    String[] parts =
        (location.substring(SCHEME.length()) + "/").replaceAll("/+", "/").split("/", 2);
    bucket = parts[0];
    prefix = parts[1];
    if (bucket.isEmpty()) {
      throw new BackupException("'" + location + "' has no bucket; expected s3://BUCKET/PREFIX");
    }
    String region =
        findVariable(environment, "AWS_REGION", "AWS_DEFAULT_REGION").orElse("us-east-1");
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .defaultsMode(DefaultsMode.STANDARD)
            .region(Region.of(region))
            .credentialsProvider(StaticCredentialsProvider.create(readCredentials(environment)))
            // Each file has its own checksum, and many compatible stores lack the SDK's.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(options ->
                options
                    .defaultProfileFile(ProfileFile.aggregator().build())
                    .retryStrategy(retries -> retries.maxAttempts(MAX_ATTEMPTS)));
    findVariable(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
        .ifPresent(
            endpoint -> builder.endpointOverride(parseEndpoint(endpoint)).forcePathStyle(true));
    client = builder.build();
  }

  private static URI parseEndpoint(String endpoint) {
    if (!endpoint.matches("https?://[\\w.:\\[\\]/-]+")) {
      throw new BackupException(
          "AWS_ENDPOINT_URL is '" + endpoint + "', expected http[s]://HOST[:PORT]");
    }
    return URI.create(endpoint);
  }

  private static Optional<String> findVariable(Map<String, String> environment, String... names) {
    return Stream.of(names)
        .map(name -> environment.getOrDefault(name, ""))
        .filter(value -> !value.isBlank())
        .findFirst();
  }

  private static AwsCredentials readCredentials(Map<String, String> environment) {
    Supplier<BackupException> createError =
        () ->
            new BackupException(
                "an s3:// location needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    String keyId = findVariable(environment, "AWS_ACCESS_KEY_ID").orElseThrow(createError);
    String secret = findVariable(environment, "AWS_SECRET_ACCESS_KEY").orElseThrow(createError);
    return findVariable(environment, "AWS_SESSION_TOKEN")
        .<AwsCredentials>map(token -> AwsSessionCredentials.create(keyId, secret, token))
        .orElseGet(() -> AwsBasicCredentials.create(keyId, secret));
  }

  @Override
  public void writeFile(String name, byte[] content) {
    writeFile(name, ByteBuffer.wrap(content));
  }

  void writeFile(String name, ByteBuffer content) {
    for (int attempt = 0; attempt < MAX_STALLED_UPLOADS; attempt++) {
      if (new Upload(content).runUnlessStalled(body -> putObject(name, body), stallTimeout)) {
        return;
      }
    }
    throw new BackupException(
        "cannot write %s: the server stopped reading %d uploads for %d s each"
            .formatted(getLocation(name), MAX_STALLED_UPLOADS, stallTimeout.toSeconds()));
  }

  private void putObject(String name, RequestBody body) {
    sendRequest(
        "write",
        name,
        () -> client.putObject(request -> request.bucket(bucket).key(prefix + name), body));
  }

  /** Returns null if the file does not exist. */
  @Nullable Long findSize(String name) {
    HeadObjectResponse response =
        findObject(
            name,
            () -> client.headObject(request -> request.bucket(bucket).key(prefix + name)),
            head -> head.contentLength() != null);
    return response == null ? null : response.contentLength();
  }

  @Override
  public byte @Nullable [] readFile(String name) {
    ResponseBytes<GetObjectResponse> object =
        findObject(
            name,
            () -> client.getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name)),
            S3Store::hasWholeBody);
    return object == null ? null : object.asByteArrayUnsafe();
  }

  private <T> @Nullable T findObject(String name, Supplier<T> request, Predicate<T> isComplete) {
    try {
      return sendUntilComplete("read", name, request, isComplete);
    } catch (BackupException e) {
      if (e.getCause() instanceof NoSuchKeyException) {
        return null;
      }
      throw e;
    }
  }

  @Override
  public List<String> listNames(String directory) {
    String start = directory.isEmpty() ? prefix : prefix + directory + "/";
    List<ListObjectsV2Response> pages =
        sendUntilComplete(
            "list",
            directory,
            () ->
                client
                    .listObjectsV2Paginator(
                        request -> request.bucket(bucket).prefix(start).delimiter("/"))
                    .stream()
                    .toList(),
            S3Store::hasLastPage);
    return pages.stream()
        .flatMap(page ->
            Stream.concat(
                page.contents().stream().map(S3Object::key),
                page.commonPrefixes().stream().map(CommonPrefix::prefix)))
        .map(key -> key.substring(start.length()).replace("/", ""))
        .filter(name -> !name.isEmpty())
        .sorted()
        .toList();
  }

  private static boolean hasLastPage(List<ListObjectsV2Response> pages) {
    return Boolean.FALSE.equals(pages.getLast().isTruncated());
  }

  /** A chunked response has no Content-Length, and the client detects its truncation. */
  private static boolean hasWholeBody(ResponseBytes<GetObjectResponse> object) {
    Long contentLength = object.response().contentLength();
    int length = object.asByteArrayUnsafe().length;
    return contentLength == null
        ? object
                .response()
                .sdkHttpResponse()
                .firstMatchingHeader("Transfer-Encoding")
                .filter("chunked"::equalsIgnoreCase)
                .isPresent()
            || length > 0
        : contentLength == length;
  }

  @Override
  public void deleteFile(String name) {
    sendRequest(
        "delete",
        name,
        () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
  }

  @Override
  public String getLocation(String name) {
    return SCHEME + bucket + "/" + prefix + name;
  }

  @Override
  public void close() {
    client.close();
  }

  /** The HTTP client takes a connection that closes within the headers for an empty body. */
  private <T> T sendUntilComplete(
      String verb, String name, Supplier<T> request, Predicate<T> isComplete) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      try {
        T response = sendRequest(verb, name, request);
        if (isComplete.test(response)) {
          return response;
        }
      } catch (BackupException e) {
        if (attempt == MAX_ATTEMPTS - 1 || !isTruncation(e.getCause())) {
          throw e;
        }
      }
    }
    throw new BackupException(
        "cannot %s %s: the server sent %d incomplete responses"
            .formatted(verb, getLocation(name), MAX_ATTEMPTS));
  }

  /**
   * Returns whether the client fails with {@code error}, and repeats nothing, if a response ends
   * early. An error response without its body has no code, so a 404 does not show a missing file.
   */
  private static boolean isTruncation(@Nullable Throwable error) {
    if (error instanceof S3Exception response) {
      return response.statusCode() < HttpStatusCode.INTERNAL_SERVER_ERROR
          && (response.awsErrorDetails() == null || response.awsErrorDetails().errorCode() == null);
    }
    return error instanceof UncheckedIOException
        || Stream.iterate(error, Objects::nonNull, Throwable::getCause)
            .anyMatch(XMLStreamException.class::isInstance);
  }

  private <T> T sendRequest(String verb, String name, Supplier<T> request) {
    try {
      return request.get();
    } catch (SdkException | UncheckedIOException e) {
      throw new BackupException(
          "cannot " + verb + " " + getLocation(name) + ": " + e.getMessage(), e);
    }
  }
}
