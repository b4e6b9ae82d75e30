kaskade_add_module(disk_store kaskade_store lz4
                   DIRECTORIES ../blob ../files ../index ../journal ../salvage ../scrub ../space
                   LAST_TEST_SHARD 5 TEST_DEPENDS kaskade_memory_store)
if(KASKADE_BUILD_TESTS)
  kaskade_link_jemalloc(store_benchmark)
  file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/testdata/aged-stores.tar.xz)
  target_compile_definitions(disk_store_test PRIVATE KASKADE_TEST_DATA_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/testdata"
    KASKADE_AGED_STORES_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}")
endif()
