kaskade_add_module(net kaskade_wire kaskade_config PkgConfig::NETTLE)
kaskade_add_subdirectories(.)
