if(NOT KASKADE_SIMULATION)
  return()
endif()

find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(kaskade_simulator ${sources})
target_include_directories(kaskade_simulator PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(kaskade_simulator PRIVATE
  CLI11::CLI11 kaskade_client_core kaskade_data kaskade_history kaskade_memory_store kaskade_monitor kaskade_node)

add_test(NAME simulation_campaign COMMAND kaskade_simulator --seed-count 3000 --require-coverage)
add_test(NAME simulation_planted_bugs COMMAND kaskade_simulator --seed-count 100000 --catch-planted-bugs)
set_tests_properties(simulation_campaign simulation_planted_bugs PROPERTIES LABELS simulation)
