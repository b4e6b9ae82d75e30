cmake_minimum_required(VERSION 3.25)
project(kaskade VERSION 0.3.0 LANGUAGES C CXX)

option(KASKADE_BUILD_TESTS "Build the tests and benchmarks" ON)
option(KASKADE_SIMULATION "Compile coverage probes and planted bugs in, and build the simulator" OFF)
set(KASKADE_SANITIZERS "" CACHE STRING "Value for -fsanitize=, or empty")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-semantic-interposition
                    -ffunction-sections -fdata-sections)
# GCC 12 reports false positives for std::string concatenation and std::optional (GCC bugs 105329 and 80635).
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized>")
# Clang reports a deprecated call inside std::stable_sort of libstdc++ 12.
add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>)
add_link_options(-fuse-ld=mold -Wl,--gc-sections -Wl,--as-needed)
if(KASKADE_SIMULATION)
  add_compile_definitions(KASKADE_SIMULATION)
endif()
if(KASKADE_SANITIZERS)
  add_compile_options(-fsanitize=${KASKADE_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${KASKADE_SANITIZERS})
endif()

find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(nlohmann_json REQUIRED)
# Nettle, because OpenSSL's HMAC needs its providers loaded in every node (journal/process-footprint.md).
pkg_check_modules(NETTLE REQUIRED IMPORTED_TARGET GLOBAL nettle)
pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET GLOBAL libisal)

if(KASKADE_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
endif()

include(cmake/modules.cmake)
kaskade_add_subdirectories(src)
kaskade_add_subdirectories(tools)
add_custom_target(product DEPENDS kaskade kaskade_shared)
if(KASKADE_BUILD_TESTS)
  kaskade_add_subdirectories(tests)
endif()
include(cmake/install.cmake)
