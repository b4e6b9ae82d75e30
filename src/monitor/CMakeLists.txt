kaskade_add_module(monitor kaskade_liveness kaskade_witness nlohmann_json::nlohmann_json DIRECTORIES admin epochs placement)
kaskade_add_subdirectories(.)
