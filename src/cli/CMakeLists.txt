find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(kaskade ${sources})
target_compile_definitions(kaskade PRIVATE KASKADE_VERSION="${PROJECT_VERSION}")
target_link_libraries(kaskade PRIVATE
  CLI11::CLI11
  kaskade_admin
  kaskade_base
  kaskade_bench
  kaskade_client
  kaskade_gateway
  kaskade_history
  kaskade_node_process
  kaskade_monitor_process
)
