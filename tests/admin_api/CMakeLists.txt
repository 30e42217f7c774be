localemix_add_test(admin_api unit localemix_server localemix_simulator PkgConfig::sndfile)
target_compile_definitions(admin_api_test PRIVATE
  OPENAPI_FILE="${PROJECT_SOURCE_DIR}/docs/openapi.json")
