if(NOT KASKADE_SIMULATION)
  return()
endif()

find_package(CLI11 REQUIRED)
# The command line and the campaigns. Each simulator adds its own RunSimulation.
set(driver_sources campaign.cc event_queue.cc main.cc planted_bugs.cc)
add_library(simulation_driver OBJECT ${driver_sources})
target_include_directories(simulation_driver PUBLIC ${PROJECT_SOURCE_DIR}/tests PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(simulation_driver PUBLIC CLI11::CLI11 kaskade_base)
kaskade_add_subdirectories(.)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
list(REMOVE_ITEM sources ${driver_sources})
add_executable(kaskade_simulator ${sources})
target_link_libraries(kaskade_simulator PRIVATE
  simulation_driver kaskade_client_core kaskade_data kaskade_disk_store kaskade_history kaskade_index
  kaskade_memory_store kaskade_monitor kaskade_node GTest::gtest)

add_test(NAME simulation_campaign COMMAND kaskade_simulator --seed-count 20000 --require-coverage)
add_test(NAME simulation_planted_bugs COMMAND kaskade_simulator --seed-count 100000 --catch-planted-bugs)
set_tests_properties(simulation_campaign simulation_planted_bugs PROPERTIES LABELS simulation)

# Each "test" line must fail with its planted bug. The "scenario" lines are compiled into the simulator.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS regressions.txt)
file(READ regressions.txt regressions)
file(CONFIGURE OUTPUT regressions.inc CONTENT "R\"(@regressions@)\"\n" @ONLY)
add_custom_target(regression_programs ALL)
file(STRINGS regressions.txt test_lines REGEX "^[a-z0-9_]+ test ")
foreach(line IN LISTS test_lines)
  separate_arguments(fields UNIX_COMMAND "${line}")
  list(POP_FRONT fields bug kind program filter)
  add_dependencies(regression_programs ${program})
  add_test(NAME regression_${bug}
    COMMAND sh -c "\"$0\" \"$1\" && ! KASKADE_PLANT=${bug} \"$0\" \"$1\"" $<TARGET_FILE:${program}> --gtest_filter=${filter})
  set_tests_properties(regression_${bug} PROPERTIES LABELS simulation)
endforeach()
