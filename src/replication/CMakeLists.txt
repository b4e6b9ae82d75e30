# One library, because a Group owns its parts from src/objects too.
kaskade_add_module(replication kaskade_store kaskade_wire
                   DIRECTORIES catch_up election log membership quarantine
                               ../objects/feed ../objects/listing ../objects/records ../objects/uploads
                   TEST_DEPENDS kaskade_data kaskade_memory_store)
