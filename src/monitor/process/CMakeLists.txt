find_package(CURL REQUIRED)
kaskade_add_module(monitor_process kaskade_monitor kaskade_metrics kaskade_net CURL::libcurl
                   TEST_DEPENDS kaskade_testbed)
