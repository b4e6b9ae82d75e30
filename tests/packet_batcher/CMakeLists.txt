add_library(kaskade_packet_batcher STATIC batcher.cc)
target_link_libraries(kaskade_packet_batcher PUBLIC kaskade_net)

find_package(CLI11 REQUIRED)
add_executable(packet_batcher main.cc)
target_link_libraries(packet_batcher PRIVATE kaskade_packet_batcher CLI11::CLI11)

add_executable(packet_batcher_test batcher_test.cc)
target_link_libraries(packet_batcher_test PRIVATE kaskade_packet_batcher kaskade_test_support GTest::gmock
                      GTest::gtest_main)
add_dependencies(unit_tests packet_batcher_test)
add_test(NAME packet_batcher_test COMMAND packet_batcher_test)
set_tests_properties(packet_batcher_test PROPERTIES LABELS unit)
