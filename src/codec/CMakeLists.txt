localemix_add_library(codec localemix_protocol PkgConfig::opus)

# The batch codec needs Highway, so it is a library of its own, which the client does not link.
get_target_property(sources localemix_codec SOURCES)
set(batch_sources ${sources})
list(FILTER batch_sources INCLUDE REGEX "/codec/(celt/|batch_)[^/]+$")
list(REMOVE_ITEM sources ${batch_sources})
set_target_properties(localemix_codec PROPERTIES SOURCES "${sources}")

if(LOCALEMIX_BUILD_SERVER)
  add_library(localemix_celt STATIC ${batch_sources})
  target_link_libraries(localemix_celt PUBLIC localemix_codec PkgConfig::highway)
  # Arrays cannot hold Arm's sizeless vectors. Before AVX2, the portable target has 4 lanes too.
  target_compile_definitions(localemix_celt PRIVATE
    "HWY_DISABLED_TARGETS=(HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128|HWY_SSSE3|HWY_SSE4)")
endif()
