set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "localemix maintainers")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)

set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME liblocalemix-dev)
set(CPACK_DEBIAN_CLIENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The client library, with its C headers.")

set(CPACK_DEBIAN_SERVER_PACKAGE_NAME localemix)
set(CPACK_DEBIAN_SERVER_PACKAGE_SECTION net)
set(CPACK_DEBIAN_SERVER_DESCRIPTION "The mixer, the controller and the command-line tools.")
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS
    "etcd-server (>= 3.4.21), etcd-server (<< 3.6), systemd | systemd-sysusers")
set(CPACK_DEBIAN_SERVER_PACKAGE_SUGGESTS espeak-ng)
set(CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst
    ${PROJECT_SOURCE_DIR}/packaging/prerm)

include(CPack)
