kaskade_add_module(monitor kaskade_liveness nlohmann_json::nlohmann_json DIRECTORIES admin epochs placement)
kaskade_add_subdirectories(.)
