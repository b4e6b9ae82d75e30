find_package(CLI11 REQUIRED)
find_package(pugixml REQUIRED)
kaskade_add_module(gateway kaskade_client kaskade_metrics OpenSSL::SSL PkgConfig::NETTLE pugixml::pugixml
                   nlohmann_json::nlohmann_json
                   DIRECTORIES auth browser buckets cache http legacy lifecycle multipart objects restore runtime versions
                   LAST_TEST_SHARD 5 TEST_DEPENDS CLI11::CLI11)
kaskade_add_subdirectories(.)
