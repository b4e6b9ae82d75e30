add_library(kaskade_store INTERFACE)
target_link_libraries(kaskade_store INTERFACE kaskade_base)
kaskade_add_subdirectories(.)
