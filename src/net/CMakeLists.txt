# Nettle, because OpenSSL's HMAC needs its providers loaded in every node (journal/process-footprint.md).
pkg_check_modules(NETTLE REQUIRED IMPORTED_TARGET GLOBAL nettle)
kaskade_add_module(net kaskade_wire kaskade_config PkgConfig::NETTLE)
