# What `cmake --install` and the Debian package contain.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

target_include_directories(kaskade_shared INTERFACE $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
set_target_properties(kaskade_shared PROPERTIES EXPORT_NAME kaskade)
install(TARGETS kaskade kaskade-node kaskade-gateway kaskade-index)
install(TARGETS kaskade_shared EXPORT kaskade)
install(DIRECTORY include/kaskade TYPE INCLUDE)

install(EXPORT kaskade NAMESPACE kaskade:: FILE kaskade-config.cmake DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/kaskade)
write_basic_package_version_file(kaskade-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/kaskade-config-version.cmake DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/kaskade)

# The pkg-config file names its directories relative to itself, so that it is valid under any prefix.
file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(packaging/kaskade.pc.in kaskade.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/kaskade.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(FILES packaging/alerts.yml packaging/dashboard.json DESTINATION ${CMAKE_INSTALL_DATADIR}/kaskade)
install(DIRECTORY docs examples TYPE DOC USE_SOURCE_PERMISSIONS)
install(FILES README.md CHANGELOG.md TYPE DOC)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Kaskade project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "replicated object store that keeps serving through failures")
set(CPACK_PACKAGE_DESCRIPTION "The kaskade command, the client library with its headers, and systemd units.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, libcurl4, procps")  # The units reload with the program kill.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS etcd-server)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/*)
include(CPack)
