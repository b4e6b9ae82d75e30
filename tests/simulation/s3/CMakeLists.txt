kaskade_add_module(s3_simulation kaskade_gateway)
target_include_directories(kaskade_s3_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
set_tests_properties(s3_simulation_test_0 PROPERTIES LABELS simulation)
add_executable(kaskade_s3_simulator $<TARGET_OBJECTS:simulation_driver>)
target_link_libraries(kaskade_s3_simulator PRIVATE kaskade_s3_simulation)

add_test(NAME s3_simulation_campaign COMMAND kaskade_s3_simulator --seed-count 4000 --require-coverage)
add_test(NAME s3_simulation_planted_bugs COMMAND kaskade_s3_simulator --seed-count 20000 --catch-planted-bugs)
set_tests_properties(s3_simulation_campaign s3_simulation_planted_bugs PROPERTIES LABELS simulation)
