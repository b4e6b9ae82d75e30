# One library, because a Group owns its parts from all three directories.
kaskade_add_module(replication kaskade_store kaskade_wire DIRECTORIES ../objects ../recovery
                   TEST_DEPENDS kaskade_data kaskade_memory_store)
