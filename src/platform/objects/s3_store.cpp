#include "platform/objects/s3_store.h"

#include <curl/curl.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <condition_variable>
#include <cstring>
#include <mutex>
#include <random>

namespace framealign {
namespace {

constexpr long kConnectWithinSeconds = 5;
constexpr long kLongestStandstillSeconds = 15;
constexpr long kUploadBufferBytes = 1 << 20;
constexpr size_t kMostAnswerBytes = size_t{1} << 30;
constexpr size_t kLongestQuote = 200;

constexpr std::chrono::milliseconds kFirstPause(50);
constexpr std::chrono::seconds kRepeatsBeginWithin(5);

constexpr long kOk = 200;
constexpr long kNotFound = 404;
constexpr long kRequestTimeout = 408;
constexpr long kConflict = 409;  // with another request
constexpr long kPreconditionFailed = 412;
constexpr long kRangeNotSatisfiable = 416;
constexpr long kTooManyRequests = 429;
constexpr long kNotImplemented = 501;

using Connection = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;

struct Request {
  std::string method;
  std::string name;
  std::vector<std::string> headers;
  std::span<const ByteView> body;
};

struct Answer {
  long status = 0;
  std::vector<std::byte> body;

  bool is_good() const { return status / 100 == 2; }
  bool may_pass() const {
    return (status / 100 == 5 && status != kNotImplemented) || status == kRequestTimeout || status == kConflict ||
           status == kTooManyRequests || (!is_good() && element("Code") == "RequestTimeout");
  }
  std::string element(const std::string& name) const {
    const std::string_view text = text_of(body);
    const size_t tag = text.find('<' + name + '>');
    const std::string_view rest =
        tag == std::string_view::npos ? "" : text.substr(tag + name.size() + 2, kLongestQuote);
    std::string contents(rest.substr(0, rest.find('<')));
    std::erase_if(contents, [](unsigned char letter) { return std::isprint(letter) == 0; });
    return contents;
  }
};

struct Upload {
  std::span<const ByteView> pieces;
  size_t sent_of_first = 0;
};

size_t give_some(char* into, size_t /*one*/, size_t room, void* from) {
  auto& [pieces, sent] = *static_cast<Upload*>(from);
  size_t given = 0;
  while (given < room && !pieces.empty()) {
    const std::string_view some = text_of(pieces.front()).substr(sent, room - given);
    std::ranges::copy(some, into + given);
    given += some.size();
    sent += some.size();
    if (sent == pieces.front().size()) std::tie(pieces, sent) = std::pair(pieces.subspan(1), 0);
  }
  return given;
}

int rewind_upload(void* uploads, curl_off_t offset, int /*origin*/) {
  auto& [rest, whole] = *static_cast<std::array<Upload, 2>*>(uploads);
  rest = whole;
  return offset == 0 ? CURL_SEEKFUNC_OK : CURL_SEEKFUNC_CANTSEEK;
}

size_t take_some(const char* bytes, size_t /*one*/, size_t size, void* into) {
  std::vector<std::byte>& body = static_cast<Answer*>(into)->body;
  const ByteView more = bytes_of({bytes, size});
  body.insert(body.end(), more.begin(), more.end());
  return body.size() <= kMostAnswerBytes ? size : 0;
}

int end_if_stopped(void* stop, curl_off_t /*to_get*/, curl_off_t /*got*/, curl_off_t /*to_send*/, curl_off_t /*sent*/) {
  return static_cast<std::stop_token*>(stop)->stop_requested() ? 1 : 0;
}

// For half of that time or more, so that many readers do not come back together.
void pause_for_about(std::chrono::milliseconds most, const std::stop_token& stop) {
  std::mutex unshared;
  std::unique_lock held(unshared);
  const auto pause = most - most / 2 * (std::random_device()() % 100) / 100;
  std::condition_variable_any().wait_for(held, stop, pause, [] { return false; });
}

// The server checks it, so nothing that was damaged on its way is stored.
std::string sha256_text(std::span<const ByteView> pieces) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  invariant(context && EVP_DigestInit_ex(context.get(), EVP_sha256(), nullptr) == 1);
  for (const ByteView piece : pieces) invariant(EVP_DigestUpdate(context.get(), piece.data(), piece.size()) == 1);
  std::array<unsigned char, 32> digest{};
  invariant(EVP_DigestFinal_ex(context.get(), digest.data(), nullptr) == 1);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

Result<S3Settings> find_settings() {
  return S3Settings::find([](const char* variable) {
    const char* value = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe): nothing sets any
    return std::string(value != nullptr ? value : "");
  });
}

Result<Answer> perform(CURL* connection, const S3Settings& settings, const std::string& url, Request request,
                       std::stop_token stop) {
  request.headers.push_back("x-amz-content-sha256: " + sha256_text(request.body));
  if (!settings.session_token.empty()) request.headers.push_back("x-amz-security-token: " + settings.session_token);
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr, curl_slist_free_all);
  for (const std::string& header : request.headers) headers.reset(curl_slist_append(headers.release(), header.c_str()));

  Answer answer;
  std::array<Upload, 2> uploads{Upload{request.body}, Upload{request.body}};
  std::array<char, CURL_ERROR_SIZE> error{};
  const auto set = [connection](CURLoption option, auto value) { curl_easy_setopt(connection, option, value); };
  set(CURLOPT_URL, url.c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
  set(CURLOPT_HTTPHEADER, headers.get());
  set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", settings.region).c_str());
  set(CURLOPT_USERNAME, settings.key_id.c_str());
  set(CURLOPT_PASSWORD, settings.secret.c_str());
  if (!settings.ca_bundle.empty()) set(CURLOPT_CAINFO, settings.ca_bundle.c_str());
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_CONNECTTIMEOUT, kConnectWithinSeconds);
  set(CURLOPT_LOW_SPEED_LIMIT, 1L);
  set(CURLOPT_LOW_SPEED_TIME, kLongestStandstillSeconds);
  set(CURLOPT_NOPROGRESS, 0L);
  set(CURLOPT_XFERINFOFUNCTION, end_if_stopped);
  set(CURLOPT_XFERINFODATA, &stop);
  set(CURLOPT_ERRORBUFFER, error.data());
  set(CURLOPT_WRITEFUNCTION, take_some);
  set(CURLOPT_WRITEDATA, &answer);
  if (request.method == "PUT") {
    curl_off_t size = 0;
    for (const ByteView piece : request.body) size += std::ssize(piece);
    set(CURLOPT_UPLOAD, 1L);
    set(CURLOPT_INFILESIZE_LARGE, size);
    set(CURLOPT_UPLOAD_BUFFERSIZE, kUploadBufferBytes);
    set(CURLOPT_READFUNCTION, give_some);
    set(CURLOPT_READDATA, uploads.data());
    set(CURLOPT_SEEKFUNCTION, rewind_upload);
    set(CURLOPT_SEEKDATA, &uploads);
  }
  const CURLcode code = curl_easy_perform(connection);
  curl_easy_getinfo(connection, CURLINFO_RESPONSE_CODE, &answer.status);
  curl_easy_reset(connection);
  if (code != CURLE_OK) return failure("{}", error.front() != 0 ? error.data() : curl_easy_strerror(code));
  return answer;
}

class S3Store final : public ObjectStore {
 public:
  S3Store(S3Place place, S3Settings settings, std::stop_token stop)
      : place_(std::move(place)), stop_(std::move(stop)), settings_(std::move(settings)) {}

  Result<Contents> read(const std::string& name, uint64_t offset, size_t most_bytes) override {
    Request request{"GET", name};
    if (most_bytes != kAll || offset != 0) {
      const std::string last = most_bytes == kAll ? "" : std::to_string(offset + std::max<size_t>(most_bytes, 1) - 1);
      request.headers.push_back(fmt::format("Range: bytes={}-{}", offset, last));
    }
    return ask(request).and_then([&](Answer&& answer) -> Result<Contents> {
      // Any other 404 may be a proxy's, and must not pass for damage.
      if (answer.status == kNotFound && answer.element("Code") == "NoSuchKey") return std::nullopt;
      if (answer.status == kRangeNotSatisfiable) return std::vector<std::byte>();
      if (!answer.is_good()) return refusal(name, answer);
      if (answer.status == kOk && offset != 0) return failure("{}: the server ignores ranges", place_of(name));
      answer.body.resize(std::min(answer.body.size(), most_bytes));
      return std::move(answer.body);
    });
  }

  // Some servers refuse the condition, and some ignore it. So it looks first, and the condition only settles a race.
  Result<bool> create(const std::string& name, std::span<const ByteView> pieces) override {
    const Result<Contents> earlier = read(name, 0, 1);
    if (!earlier || *earlier) return earlier.map([](const Contents& /*start*/) { return false; });
    if (takes_conditions_) {
      const Result<Answer> answer = ask({"PUT", name, {"If-None-Match: *"}, pieces});
      if (!answer) return tl::unexpected(answer.error());
      if (answer->is_good()) return true;
      if (answer->status == kPreconditionFailed) return has_other_contents(name, pieces).map(std::logical_not());
      if (answer->status != kNotImplemented) return refusal(name, *answer);
      takes_conditions_ = false;
    }
    return tell({"PUT", name, {}, pieces}).map([] { return true; });
  }

  Result<> replace(const std::string& name, ByteView contents) override {
    return tell({"PUT", name, {}, {&contents, 1}});
  }
  Result<> remove(const std::string& name) override { return tell({"DELETE", name}); }

  std::string place_of(const std::string& name) const override {
    return fmt::format("s3://{}/{}{}", place_.bucket, place_.prefix, name);
  }

 private:
  // A request that is repeated because its answer was lost meets its own object.
  Result<bool> has_other_contents(const std::string& name, std::span<const ByteView> pieces) {
    constexpr size_t kBytesAtOnce = size_t{16} << 20;
    uint64_t offset = 0;
    for (ByteView piece : pieces) {
      while (!piece.empty()) {
        const ByteView some = piece.first(std::min(piece.size(), kBytesAtOnce));
        const Result<Contents> stored = read(name, offset, some.size());
        if (!stored) return tl::unexpected(stored.error());
        if (!*stored || !std::ranges::equal(**stored, some)) return true;
        offset += some.size();
        piece = piece.subspan(some.size());
      }
    }
    return read(name, offset, 1).map([](const Contents& more) { return !more || !more->empty(); });
  }

  Result<Answer> ask(const Request& request) {
    const auto until = std::chrono::steady_clock::now() + kRepeatsBeginWithin;
    for (auto pause = kFirstPause;; pause *= 2) {
      Result<Answer> answer = ask_once(request);
      const bool is_final = answer && !answer->may_pass();
      // However long the first try took, there is a second.
      const bool is_late = pause > kFirstPause && std::chrono::steady_clock::now() + pause > until;
      if (is_final || is_late || stop_.stop_requested()) return answer;
      pause_for_about(pause, stop_);
    }
  }

  Result<Answer> ask_once(const Request& request) {
    std::unique_lock held(mutex_);
    if (idle_.empty()) idle_.emplace_back(curl_easy_init(), curl_easy_cleanup);
    Connection connection = std::move(idle_.back());
    idle_.pop_back();
    const S3Settings settings = settings_;
    held.unlock();
    if (!connection) return failure("libcurl cannot start");
    Result<Answer> answer = perform(connection.get(), settings, settings.url_of(place_, request.name), request, stop_);
    held.lock();
    idle_.push_back(std::move(connection));
    if (!answer) return failure("{}: {}", place_of(request.name), answer.error());
    return answer;
  }

  Result<> tell(const Request& request) {
    return ask(request).and_then(
        [&](const Answer& answer) { return answer.is_good() ? Result<>() : refusal(request.name, answer); });
  }

  // Temporary credentials may have been renewed in their file.
  tl::unexpected<std::string> refusal(const std::string& name, const Answer& answer) {
    if (Result<S3Settings> fresh = find_settings()) {
      const std::scoped_lock held(mutex_);
      settings_ = std::move(*fresh);
    }
    return failure("{}: the server answers {} {}: {}", place_of(name), answer.status, answer.element("Code"),
                   answer.element("Message"));
  }

  S3Place place_;
  std::stop_token stop_;
  std::atomic<bool> takes_conditions_ = true;
  std::mutex mutex_;  // for what follows
  S3Settings settings_;
  std::vector<Connection> idle_;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> open_s3_store(const S3Place& place, const std::stop_token& stop) {
  return find_settings().map([&](S3Settings&& settings) -> std::shared_ptr<ObjectStore> {
    return std::make_shared<S3Store>(place, std::move(settings), stop);
  });
}

}  // namespace framealign
