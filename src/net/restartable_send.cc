#include "net/restartable_send.h"

#include <sys/rseq.h>
#include <sys/syscall.h>

// A struct rseq_cs at label 4. The sequence runs from label 1 to label 2, and aborts to label 3,
// which must follow the signature that glibc has registered. The system call is the last
// instruction, so the thread has left the sequence once it is in the kernel.
#define LOCALEMIX_RSEQ_DESCRIPTOR       \
  ".pushsection .data.rel.ro, \"aw\"\n" \
  ".balign 32\n"                        \
  "4: .long 0, 0\n"                     \
  ".quad 1f, 2f - 1f, 3f\n"             \
  ".popsection\n"

namespace localemix {
namespace {

// Returns the field in which the kernel looks for this thread's current sequence.
auto* GetSequenceField() {
  char* const area = static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset;
  return &reinterpret_cast<rseq*>(area)->rseq_cs;
}

}  // namespace

#if defined(__x86_64__)

uint64_t ReadTickCounter() {
  uint64_t low = 0;
  uint64_t high = 0;
  asm volatile("lfence; rdtsc; lfence" : "=a"(low), "=d"(high) : : "memory");
  return high << 32 | low;
}

int SendMessagesInWindow(int socket, mmsghdr* messages, unsigned count, TickWindow window) {
  int64_t result = 0;
  asm volatile(
      LOCALEMIX_RSEQ_DESCRIPTOR R"(
        leaq 4b(%%rip), %%rax
        movq %%rax, (%[sequence])
     1: rdtsc
        shlq $32, %%rdx
        orq %%rdx, %%rax
        subq %[start], %%rax
        cmpq %[length], %%rax
        jae 3f
        movl %[count], %%edx
        xorl %%r10d, %%r10d
        movl %[number], %%eax
        syscall
     2: jmp 5f
        .long %c[signature]
     3: xorl %%eax, %%eax
     5:)"
      : "=&a"(result)
      : "D"(socket),
        "S"(messages), [count] "r"(count), [start] "r"(window.start), [length] "r"(window.length),
        [sequence] "r"(GetSequenceField()), [number] "i"(SYS_sendmmsg), [signature] "i"(RSEQ_SIG)
      : "rcx", "rdx", "r10", "r11", "cc", "memory");
  return static_cast<int>(result);
}

#elif defined(__aarch64__)

uint64_t ReadTickCounter() {
  uint64_t ticks = 0;
  asm volatile("isb; mrs %0, cntvct_el0; isb" : "=r"(ticks) : : "memory");
  return ticks;
}

int SendMessagesInWindow(int socket, mmsghdr* messages, unsigned count, TickWindow window) {
  int64_t result = 0;
  asm volatile(
      LOCALEMIX_RSEQ_DESCRIPTOR R"(
        adrp x0, 4b
        add x0, x0, :lo12:4b
        str x0, [%[sequence]]
     1: mrs x0, cntvct_el0
        sub x0, x0, %[start]
        cmp x0, %[length]
        b.hs 3f
        mov w0, %w[socket]
        mov x1, %[messages]
        mov w2, %w[count]
        mov w3, wzr
        mov w8, %[number]
        svc 0
     2: mov %[result], x0
        b 3f
        .inst %c[signature]
     3:)"
      : [result] "+&r"(result)
      : [socket] "r"(socket), [messages] "r"(messages), [count] "r"(count),
        [start] "r"(window.start), [length] "r"(window.length), [sequence] "r"(GetSequenceField()),
        [number] "i"(SYS_sendmmsg), [signature] "i"(uint64_t{RSEQ_SIG_CODE})
      : "x0", "x1", "x2", "x3", "x8", "cc", "memory");
  return static_cast<int>(result);
}

#else
#error "The servers need an x86-64 or AArch64 processor"
#endif

}  // namespace localemix
