kaskade_add_module(wire kaskade_map)
