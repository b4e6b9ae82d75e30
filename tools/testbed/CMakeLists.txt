kaskade_add_module(testbed kaskade_admin kaskade_base kaskade_config kaskade_disk_store kaskade_gateway
                   kaskade_monitor_process kaskade_net nlohmann_json::nlohmann_json)
