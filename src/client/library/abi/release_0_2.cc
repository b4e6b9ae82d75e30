// The C++ interface of release 0.2.0, for programs that were compiled against its headers. The types here have the
// layouts, and the classes the order of virtual methods, that those programs expect. All other types are unchanged.

#include <memory>
#include <string>
#include <utility>

#include "kaskade/client.h"

namespace kaskade::release_0_2 {

static_assert(sizeof(Status) == sizeof(std::string) + alignof(std::string),
              "new members of Status must fit its padding");

struct PutOptions {
  Metadata metadata;
  Condition condition;
};

struct ListOptions {
  std::string prefix;
  std::string start_after;
  uint32_t limit = 0;
};

struct KeyLocation {
  uint32_t group = 0;
  uint64_t lineage = 0;
  bool was_upgraded = false;
};

namespace {

kaskade::PutOptions ConvertOptions(PutOptions options) { return {std::move(options.metadata), options.condition}; }

kaskade::ListOptions ConvertOptions(ListOptions options) {
  return {std::move(options.prefix), std::move(options.start_after), options.limit};
}

}  // namespace

class Upload {
 public:
  explicit Upload(std::shared_ptr<kaskade::Upload> upload) : upload_(std::move(upload)) {}
  virtual ~Upload() = default;

  virtual void Write(Bytes data, Callback<Status> done) { upload_->Write(std::move(data), std::move(done)); }
  virtual void Finish(PutOptions options, Callback<Result<Version>> done) {
    upload_->Finish(ConvertOptions(std::move(options)), std::move(done));
  }

 private:
  std::shared_ptr<kaskade::Upload> upload_;
};

class Client {
 public:
  explicit Client(std::unique_ptr<kaskade::Client> client) : client_(*client), owner_(std::move(client)) {}
  // The callbacks of cancelled requests may still call the methods.
  virtual ~Client() { owner_.reset(); }

  virtual void Put(std::string key, Bytes data, PutOptions options, Callback<Result<Version>> done) {
    client_.Put(std::move(key), std::move(data), ConvertOptions(std::move(options)), std::move(done));
  }
  virtual void Get(std::string key, ByteRange range, Callback<Result<Object>> done) {
    client_.Get(std::move(key), range, std::move(done));
  }
  virtual void Head(std::string key, Callback<Result<ObjectInfo>> done) {
    client_.Head(std::move(key), std::move(done));
  }
  virtual void Delete(std::string key, Condition condition, Callback<Result<Version>> done) {
    client_.Delete(std::move(key), condition, std::move(done));
  }
  virtual void List(ListOptions options, Callback<Result<ListPage>> done) {
    client_.List(ConvertOptions(std::move(options)), std::move(done));
  }
  virtual std::shared_ptr<Upload> StartUpload(std::string key) {
    return std::make_shared<Upload>(client_.StartUpload(std::move(key)));
  }
  virtual void StartDownload(std::string key, ByteRange range, Callback<Result<std::shared_ptr<Download>>> done) {
    client_.StartDownload(std::move(key), range, std::move(done));
  }
  virtual void Schedule(std::chrono::steady_clock::time_point time, std::function<void()> task) {
    client_.Schedule(time, std::move(task));
  }
  virtual void Locate(std::string key, Callback<Result<KeyLocation>> done) {
    client_.Locate(std::move(key), [done = std::move(done)](const Result<kaskade::KeyLocation>& location) {
      done(location.ok() ? Result(KeyLocation{location->group, location->lineage}) : location.status());
    });
  }
  virtual void ListDelimited(ListOptions options, std::string delimiter, Callback<Result<ListPage>> done) {
    client_.ListDelimited(ConvertOptions(std::move(options)), std::move(delimiter), std::move(done));
  }

 private:
  kaskade::Client& client_;
  std::unique_ptr<kaskade::Client> owner_;
};

// Exported with the name of kaskade::Client::Open and the first version of exports.map, to which the dynamic linker
// binds a reference without a version.
Result<std::unique_ptr<Client>> OpenClient(const std::string& config_path,
                                           const ClientOptions& options) asm("open_client_of_release_0_2");
Result<std::unique_ptr<Client>> OpenClient(const std::string& config_path, const ClientOptions& options) {
  Result<std::unique_ptr<kaskade::Client>> client = kaskade::Client::Open(config_path, options);
  if (!client.ok()) return client.status();
  return std::make_unique<Client>(*std::move(client));
}
asm(".symver open_client_of_release_0_2, "
    "_ZN7kaskade6Client4OpenERKNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEERKNS_13ClientOptionsE@KASKADE_0.2");

}  // namespace kaskade::release_0_2
