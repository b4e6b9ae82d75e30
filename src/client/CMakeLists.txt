kaskade_add_module(client_core kaskade_wire)
kaskade_add_subdirectories(.)
