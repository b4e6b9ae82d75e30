# A program of its own, so that a node loads no library of the monitor or the gateway. It is not position-independent,
# and its code starts on a huge page boundary. The modules are listed so that they come first and fit into that page
# (journal/wake-ups.md).
add_executable(kaskade-node main.cc)
set_target_properties(kaskade-node PROPERTIES POSITION_INDEPENDENT_CODE OFF)
target_link_libraries(kaskade-node PRIVATE kaskade_base kaskade_map kaskade_wire kaskade_net kaskade_liveness
                      kaskade_replication kaskade_data kaskade_node kaskade_node_process kaskade_command_line
                      kaskade_admin)
target_link_options(kaskade-node PRIVATE -no-pie -Wl,-z,max-page-size=2097152 -Wl,-z,separate-loadable-segments)
# A private copy of the C++ library spares each wake-up the page walks for a shared one. Its operator new would hide
# that of a sanitizer.
if(NOT KASKADE_SANITIZERS)
  target_link_options(kaskade-node PRIVATE -static-libstdc++ -Wl,--exclude-libs,libstdc++.a -Wl,-z,now)
endif()
kaskade_link_jemalloc(kaskade-node)
