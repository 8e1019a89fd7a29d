# What `cmake --install` copies, and the Debian package that scripts/package makes of it.
install(TARGETS tallyd tally DESTINATION bin)
install(PROGRAMS ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/tally-verify DESTINATION bin)
install(FILES tallyd.service DESTINATION lib/systemd/system)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME tallymesh.conf)
install(FILES logrotate DESTINATION /etc/logrotate.d RENAME tallymesh)
install(DIRECTORY DESTINATION /etc/tallymesh)
install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME tally)
install(FILES alerts.yaml DESTINATION share/tallymesh)

set(docs share/doc/tallymesh)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION ${docs} FILES_MATCHING PATTERN *.md)
install(FILES tallyd.yaml DESTINATION ${docs}/examples)
install(FILES debian/copyright DESTINATION ${docs})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/web/third_party/ DESTINATION ${docs}/licenses FILES_MATCHING PATTERN LICENSE.*)

foreach(page tally.1 tally-verify.1 tallyd.yaml.5 tallyd.8)
  string(REGEX MATCH "[0-9]$" section ${page})
  install(CODE "
    set(folder \$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/share/man/man${section})
    file(MAKE_DIRECTORY \${folder})
    execute_process(COMMAND gzip -9nc ${CMAKE_CURRENT_SOURCE_DIR}/man/${page} OUTPUT_FILE \${folder}/${page}.gz
                    COMMAND_ERROR_IS_FATAL ANY)")
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Tallymesh authors <tallymesh@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "router that catches routers which drop, alter or misroute")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "\
Tallymesh routers account for every packet. When signed statements show that
one of them is lying, the others store the evidence and route around it.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "procps, python3, python3-nacl, python3-protobuf, systemd | systemd-standalone-sysusers")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "logrotate, prometheus")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/conffiles debian/postinst debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
