find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/command\\.cc$")
add_library(kaskade_command_line STATIC command.cc)
target_compile_definitions(kaskade_command_line PRIVATE KASKADE_VERSION="${PROJECT_VERSION}")
target_link_libraries(kaskade_command_line PUBLIC CLI11::CLI11 kaskade_base)

add_executable(kaskade ${sources})
add_dependencies(kaskade kaskade-node kaskade-gateway kaskade-index)
# Relocations would be a fifth of a short command's run time.
target_link_options(kaskade PRIVATE -no-pie)
target_link_libraries(kaskade PRIVATE
  kaskade_admin
  kaskade_base
  kaskade_bench
  kaskade_client
  kaskade_gateway
  kaskade_history
  kaskade_command_line
  kaskade_monitor_process
)
kaskade_link_jemalloc(kaskade)
