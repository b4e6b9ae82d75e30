# Adds each subdirectory of `parent` that has a CMakeLists.txt.
function(kaskade_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list_file ${list_files})
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Each builds all programs of its kind.
add_custom_target(unit_tests)
add_custom_target(fuzzers)

# The headers in tests/support.
add_library(kaskade_test_support INTERFACE)
target_include_directories(kaskade_test_support INTERFACE ${PROJECT_SOURCE_DIR}/tests)

# Builds the .cc files of the current directory and of DIRECTORIES as the static library kaskade_<name>, linked to the
# other arguments. These files become programs instead, which also link to the targets after TEST_DEPENDS:
#   *_test.cc                     together become the GoogleTest program <name>_test. A slow one runs as the parallel
#                                 shards 0 to LAST_TEST_SHARD.
#   tests/fuzzers/<name>/*.cc     each become a libFuzzer program in the preset "fuzz"; PROGRAM.dict and the files in
#                                 PROGRAM.corpus/ are used if they exist.
#   tests/benchmarks/<name>/*.cc  each become a program with its own main function.
function(kaskade_add_module name)
  cmake_parse_arguments(MODULE "" "LAST_TEST_SHARD" "DIRECTORIES;TEST_DEPENDS" ${ARGN})
  list(TRANSFORM MODULE_DIRECTORIES APPEND /*.cc)
  list(APPEND MODULE_TEST_DEPENDS kaskade_test_support)
  file(GLOB sources CONFIGURE_DEPENDS *.cc ${MODULE_DIRECTORIES})
  set(test_sources ${sources})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
  foreach(kind fuzzer benchmark)
    file(GLOB ${kind}_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${kind}s/${name}/*.cc)
  endforeach()
  add_library(kaskade_${name} STATIC ${sources})
  # Include paths start below src/, tools/ or tests/, whichever holds the module.
  file(RELATIVE_PATH include_root ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  string(REGEX REPLACE "/.*" "" include_root ${include_root})
  target_include_directories(kaskade_${name} PUBLIC ${PROJECT_SOURCE_DIR}/${include_root} ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(kaskade_${name} PUBLIC ${MODULE_UNPARSED_ARGUMENTS})
  if(NOT KASKADE_BUILD_TESTS)
    return()
  endif()

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE kaskade_${name} ${MODULE_TEST_DEPENDS} GTest::gmock GTest::gtest_main)
    add_dependencies(unit_tests ${name}_test)
    if(NOT MODULE_LAST_TEST_SHARD)
      set(MODULE_LAST_TEST_SHARD 0)
    endif()
    math(EXPR shard_count "${MODULE_LAST_TEST_SHARD} + 1")
    foreach(shard RANGE ${MODULE_LAST_TEST_SHARD})
      add_test(NAME ${name}_test_${shard} COMMAND ${name}_test)
      set_tests_properties(${name}_test_${shard} PROPERTIES LABELS unit
                           ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${shard}")
    endforeach()
  endif()
  foreach(source ${benchmark_sources})
    get_filename_component(program ${source} NAME_WE)
    add_executable(${program} ${source})
    target_link_libraries(${program} PRIVATE kaskade_${name} ${MODULE_TEST_DEPENDS})
  endforeach()
  foreach(source ${fuzzer_sources})
    kaskade_add_fuzzer(${source} kaskade_${name} ${MODULE_TEST_DEPENDS})
  endforeach()
endfunction()

# Without libFuzzer the source is only compiled, so that it stays current and is linted.
function(kaskade_add_fuzzer source)
  get_filename_component(program ${source} NAME_WE)
  if(NOT KASKADE_SANITIZERS MATCHES "fuzzer")
    add_library(${program} OBJECT ${source})
    target_link_libraries(${program} PRIVATE ${ARGN})
    return()
  endif()
  get_filename_component(directory ${source} DIRECTORY)
  add_executable(${program} ${source})
  target_link_libraries(${program} PRIVATE ${ARGN})
  target_link_options(${program} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${program})
  set(arguments -max_total_time=15 ${CMAKE_CURRENT_BINARY_DIR}/${program}.corpus)
  file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${program}.corpus)
  if(EXISTS ${directory}/${program}.corpus)
    list(APPEND arguments ${directory}/${program}.corpus)
  endif()
  if(EXISTS ${directory}/${program}.dict)
    list(APPEND arguments -dict=${directory}/${program}.dict)
  endif()
  add_test(NAME ${program} COMMAND ${program} ${arguments})
  set_tests_properties(${program} PROPERTIES LABELS fuzz)
endfunction()

# glibc's allocator took a tenth of the time of a busy node or load generator (journal/cpu-per-operation.md). Sanitizers
# bring their own.
function(kaskade_link_jemalloc program)
  if(NOT KASKADE_SANITIZERS)
    find_library(JEMALLOC_LIBRARY libjemalloc.a REQUIRED)
    target_link_libraries(${program} PRIVATE ${JEMALLOC_LIBRARY})
  endif()
endfunction()
