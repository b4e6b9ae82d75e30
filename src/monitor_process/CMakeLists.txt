find_package(CURL REQUIRED)  # For its header; see curl_library.h.
kaskade_add_module(monitor_process kaskade_monitor kaskade_metrics kaskade_net TEST_DEPENDS kaskade_testbed)
