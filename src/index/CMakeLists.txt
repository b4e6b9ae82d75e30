kaskade_add_module(index kaskade_client_core)
kaskade_add_subdirectories(.)
