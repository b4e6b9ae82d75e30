kaskade_add_module(admin kaskade_net nlohmann_json::nlohmann_json)
