# Builds the examples against an installed Kaskade: cmake -S examples -B /tmp/examples && cmake --build /tmp/examples
cmake_minimum_required(VERSION 3.25)
project(kaskade_examples LANGUAGES C CXX)
set(CMAKE_CXX_STANDARD 20)

find_package(kaskade 0.2 REQUIRED)

add_executable(put_and_get put_and_get.c)
target_link_libraries(put_and_get PRIVATE kaskade::kaskade)

add_executable(list_objects list_objects.cc)
target_link_libraries(list_objects PRIVATE kaskade::kaskade)
