if(NOT KASKADE_SIMULATION)
  return()
endif()

find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(kaskade_simulator ${sources})
target_include_directories(kaskade_simulator PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(kaskade_simulator PRIVATE
  CLI11::CLI11 kaskade_client_core kaskade_data kaskade_history kaskade_memory_store kaskade_monitor kaskade_node)

add_test(NAME simulation_campaign COMMAND kaskade_simulator --seed-count 20000 --require-coverage)
add_test(NAME simulation_planted_bugs COMMAND kaskade_simulator --seed-count 100000 --catch-planted-bugs)
set_tests_properties(simulation_campaign simulation_planted_bugs PROPERTIES LABELS simulation)

# Each "test" line must fail with its planted bug. The "scenario" lines are compiled into the simulator.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS regressions.txt)
file(READ regressions.txt regressions)
file(CONFIGURE OUTPUT regressions.inc CONTENT "R\"(@regressions@)\"\n" @ONLY)
target_include_directories(kaskade_simulator PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
add_custom_target(regression_programs ALL)
file(STRINGS regressions.txt test_lines REGEX "^[a-z_]+ test ")
foreach(line IN LISTS test_lines)
  separate_arguments(fields UNIX_COMMAND "${line}")
  list(POP_FRONT fields bug kind program filter)
  add_dependencies(regression_programs ${program})
  add_test(NAME regression_${bug}
    COMMAND sh -c "\"$0\" \"$1\" && ! KASKADE_PLANT=${bug} \"$0\" \"$1\"" $<TARGET_FILE:${program}> --gtest_filter=${filter})
  set_tests_properties(regression_${bug} PROPERTIES LABELS simulation)
endforeach()
