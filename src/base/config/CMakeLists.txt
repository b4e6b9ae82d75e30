# toml++ is compiled from its headers, so that the client library does not depend on its shared library.
kaskade_add_module(config kaskade_base)
