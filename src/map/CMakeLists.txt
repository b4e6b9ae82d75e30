kaskade_add_module(map kaskade_base)
