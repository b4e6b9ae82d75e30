kaskade_add_module(monitor kaskade_liveness nlohmann_json::nlohmann_json)
kaskade_add_subdirectories(.)
