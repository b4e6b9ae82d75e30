kaskade_add_module(client kaskade_client_core kaskade_net)

# libkaskade.so: the C API and the C++ Client, with every other symbol hidden.
add_library(kaskade_shared SHARED $<TARGET_OBJECTS:kaskade_client> abi/release_0_2.cc)
target_link_libraries(kaskade_shared PRIVATE kaskade_client_core kaskade_net)
# Detached threads may still run its code after dlclose.
target_link_options(kaskade_shared PRIVATE -Wl,-z,nodelete -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(kaskade_shared PROPERTIES
  OUTPUT_NAME kaskade
  VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR}
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map
)
