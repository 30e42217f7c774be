localemix_add_test(sdk unit localemix_sdk localemix_net)
target_link_options(sdk_test PRIVATE LINKER:--wrap=_Znwm,--wrap=pthread_mutex_lock)

# Without this symbol, WebRTC ignores the echo canceller's options. See microphone_processor.cc.
add_test(NAME SharedLibraryTest.SharesTheOptionsOfWebRtc COMMAND nm -DC $<TARGET_FILE:localemix>)
set_tests_properties(SharedLibraryTest.SharesTheOptionsOfWebRtc PROPERTIES LABELS process
                     PASS_REGULAR_EXPRESSION "identifier<webrtc::DelayAgnostic>")
