localemix_add_test(net unit localemix_net)
# Lets pause_test.cc pause a thread between the deadline check and the system call.
# It also single-steps the sender, which lazy binding would lengthen.
target_link_options(net_test PRIVATE LINKER:--wrap=SendMessagesInWindow LINKER:-z,now)
