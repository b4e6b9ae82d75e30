find_package(CLI11 REQUIRED)
add_executable(message_sender main.cc)
target_link_libraries(message_sender PRIVATE kaskade_net kaskade_test_support CLI11::CLI11)
