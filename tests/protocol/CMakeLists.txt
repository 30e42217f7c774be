localemix_add_test(protocol unit localemix_protocol localemix_mbedtls)
target_compile_definitions(protocol_test PRIVATE
                           PROTOCOL_PAGE="${PROJECT_SOURCE_DIR}/docs/protocol.md")
