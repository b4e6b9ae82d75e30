kaskade_add_module(node_process kaskade_node kaskade_disk_store kaskade_metrics kaskade_net
                   TEST_DEPENDS kaskade_memory_store)
