# A program of its own, because loading OpenSSL would double the run time of a short command (journal/command-line.md).
add_executable(kaskade-gateway main.cc)
target_link_libraries(kaskade-gateway PRIVATE kaskade_gateway kaskade_command_line)
kaskade_link_jemalloc(kaskade-gateway)
