# A program of its own, so that no other process loads RocksDB.
add_executable(kaskade-index main.cc)
target_link_libraries(kaskade-index PRIVATE kaskade_index_process kaskade_gateway kaskade_command_line)
kaskade_link_jemalloc(kaskade-index)
