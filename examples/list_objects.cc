// Prints the size and key of every object under a prefix, through the C++ client.

#include <kaskade/blocking.h>
#include <kaskade/client.h>

#include <iostream>

namespace {

kaskade::Status ListObjects(const std::string& config_path, const std::string& prefix) {
  const auto client = kaskade::Client::Open(config_path);
  if (!client.ok()) return client.status();
  for (kaskade::ListOptions options{.prefix = prefix};;) {
    const auto page = kaskade::WaitForCallback<kaskade::Result<kaskade::ListPage>>(
        [&](auto done) { (*client)->List(options, done); });
    if (!page.ok()) return page.status();
    for (const kaskade::ObjectInfo& object : page->objects) {
      std::cout << object.size << ' ' << object.key << '\n';
      options.start_after = object.key;
    }
    if (!page->truncated) return {};
  }
}

}  // namespace

int main(int argc, char** argv) {
  const kaskade::Status status =
      argc == 3 ? ListObjects(argv[1], argv[2])
                : kaskade::Status(kaskade::StatusCode::kInvalidArgument, "usage: list_objects CONFIG PREFIX");
  if (!status.ok()) std::cerr << status.message() << '\n';
  return static_cast<int>(status.code());
}
