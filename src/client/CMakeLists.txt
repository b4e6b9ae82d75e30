kaskade_add_module(client_core kaskade_wire DIRECTORIES feed flow_control operations routing)
kaskade_add_subdirectories(.)
