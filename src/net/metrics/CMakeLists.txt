pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
kaskade_add_module(metrics kaskade_net PkgConfig::PROMETHEUS)
