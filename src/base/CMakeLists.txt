kaskade_add_module(base Boost::headers fmt::fmt spdlog::spdlog PkgConfig::ISAL PkgConfig::NETTLE Threads::Threads)
kaskade_add_subdirectories(.)
